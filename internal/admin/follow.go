package admin

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

// This file is both ends of the call by which a backup that follows reads what has changed between two cuts.

const changesPath = "/v1/changes"

// Step makes a cut, and has save read it as the changes since an earlier one, or whole if base is zero. If that
// succeeds, the nodes keep the new cut for a while in place of the base. Failures counts the steps that have just failed.
func (t *Transfer) Step(ctx context.Context, base uint64, failures int, save func(backup.Step) error) error {
	made, err := t.makeCut(ctx, fmt.Sprintf("%s?base=%d&series=%d&knows=%d", cutPath, base, t.client.series, compat.Release.Newest))
	if err != nil {
		return err
	}
	c := t.hold(ctx, made, followerPatience, failures)
	defer c.Release()
	path := fmt.Sprintf("%s?cut=%d&generation=%d", changesPath, c.ID, t.Generation)
	err = save(backup.Step{ID: c.ID, At: c.at, Export: func(ctx context.Context, keep func(io.Reader) error) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(backup.Parallel)
		for i, node := range c.Nodes {
			if slices.Contains(c.Holders, i) {
				group.Go(func() error { return c.read(ctx, node, path, keep) })
			}
		}
		return group.Wait()
	}})
	if err == nil {
		c.spent = cutName{base}
	}
	return err
}

// exportChanges streams all that the node has pinned for a cut, as the changes since its base.
func (p *pins) exportChanges(w http.ResponseWriter, r *http.Request) {
	id, errCut := strconv.ParseUint(r.FormValue("cut"), 10, 64)
	generation, errGeneration := strconv.ParseUint(r.FormValue("generation"), 10, 32)
	c, _ := p.renew(id)
	base, _ := p.renew(c.Base)
	switch {
	case errCut != nil || errGeneration != nil:
		rpc.Fail(w, rpc.Refuse("this call needs the numbers of a cut and a generation: run `tutti backup` of the same release as the nodes"))
	case c.keys == nil:
		rpc.Fail(w, errCutGone)
	case uint64(c.generation) > generation:
		// The backup may have waited for this cut since before the loss, and must not record it as changes.
		rpc.Fail(w, rpc.Refuse("the cluster has given up data, and has a new name"))
	default:
		c.stream(w, r, func(w io.Writer) error {
			buffered := bufio.NewWriterSize(w, 64<<10)
			defer buffered.Flush()
			return backup.WriteChanges(buffered, base.keys, c.keys)
		})
	}
}
