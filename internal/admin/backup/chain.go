package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A chain is the files that make up one cut: a whole one, and all the changes since. They have been checked,
// and stay open, so a follower may delete them meanwhile.
type chain struct {
	// trailer is that of the last file.
	trailer
	files []*os.File
	// places has each ensemble's pieces in order, from its last replacing one.
	places map[int][]place
	growth
	hasher table.Hasher
}

type place struct {
	file   *os.File
	offset int64
	sum    uint64
}

// Stamp writes the time of a cut so that restore --at takes it for just that cut.
func Stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// until returns the files up to the last cut at or before a time. The zero time is after them all.
// If the clocks went back across that time, nothing tells which cuts are misdated, so only a cut's exact time will do.
func until(files []cutFile, at time.Time) ([]cutFile, error) {
	if at.IsZero() {
		return files, nil
	}
	// Changes before the first whole file were being deleted.
	first := max(slices.IndexFunc(files, func(f cutFile) bool { return f.whole }), 0)
	last, firstLater := -1, len(files)
	for i := len(files) - 1; i >= first; i-- {
		switch files[i].at.Compare(at) {
		case 0:
			return files[:i+1], nil
		case -1:
			last = max(last, i)
		default:
			firstLater = i
		}
	}
	if last < 0 {
		return nil, errTooEarly(at, files[first].at)
	} else if firstLater < last {
		return nil, fmt.Errorf("the cluster's clocks went back across %s, so give --at the exact time of a cut, as in its file's name: %s was saved before they went back, and %s afterwards",
			Stamp(at), Stamp(files[max(firstLater-1, first)].at), Stamp(files[last].at))
	}
	return files[:last+1], nil
}

func errTooEarly(asked, earliest time.Time) error {
	return fmt.Errorf("the backup has no cut at or before %s: its earliest is at %s", Stamp(asked), Stamp(earliest))
}

// openChain checks every byte on which the last of some files depends.
func openChain(ctx context.Context, dir string, files []cutFile) (*chain, error) {
	var secret [32]byte
	rand.Read(secret[:])
	c := &chain{places: map[int][]place{}, hasher: table.NewHasher(secret)}
	for i, f := range files[lastWhole(files):] {
		if err := c.extend(ctx, dir, f); err != nil {
			c.close()
			if i > 0 {
				err = fmt.Errorf("%w; the last cut before that file is at %s", err, Stamp(c.Started))
			}
			return nil, cmp.Or(ctx.Err(), err)
		}
	}
	return c, nil
}

func (c *chain) extend(ctx context.Context, dir string, f cutFile) error {
	file, err := os.Open(f.path(dir))
	if err != nil {
		return err
	}
	c.files = append(c.files, file)
	var (
		in     = bufio.NewReaderSize(file, chunkBytes)
		offset int64
		sum    uint64
		t      trailer
	)
	encoded, err := readPieces(in, func(p piece) error {
		if p.kind() == replacing {
			delete(c.places, p.ensemble())
		}
		c.places[p.ensemble()] = append(c.places[p.ensemble()], place{file, offset, p.sum()})
		offset, sum = offset+int64(len(p)), p.after(sum)
		return ctx.Err()
	})
	switch err = cmp.Or(err, json.Unmarshal(encoded, &t)); {
	case err != nil:
	case t.Format > format:
		return errNewer(t.Format)
	case t.Pieces != sum:
		err = errChecksum
	case !t.Started.Equal(f.at):
		err = errors.New("it has been renamed")
	case t.Base != c.Cut:
		err = errors.New("the file before it is missing")
	default:
		c.trailer = t
		c.growth.add(f, offset+int64(bodyAt+len(encoded)+digestBytes))
		return nil
	}
	return damaged(file.Name(), err)
}

func (c *chain) close() {
	for _, f := range c.files {
		f.Close()
	}
}

// replay returns an ensemble as its leader pinned it. It reads nothing but what openChain checked.
func (c *chain) replay(ensemble int) (_ table.Snapshot, err error) {
	keys := table.NewTable(c.hasher)
	basis := kv.Basis{Keys: &keys}
	var p piece
	for _, at := range c.places[ensemble] {
		if p, err = readPiece(io.NewSectionReader(at.file, at.offset, maxPieceBytes), p); err == nil && p.sum() != at.sum {
			err = errChanged
		}
		if err == nil {
			err = changes(p.body(), func(e table.Entry) error { keys.Apply(e); return nil })
		}
		if err != nil {
			return table.Snapshot{}, damaged(at.file.Name(), err)
		}
		basis.Now.Elapsed = p.clock()
	}
	return basis.Snapshot(), nil
}

// each replays every ensemble, with so many in memory at once.
func (c *chain) each(ctx context.Context, atOnce int, visit func(ensemble int, keys table.Snapshot) error) error {
	group, replaying := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for ensemble := 0; ensemble < c.Ensembles && replaying.Err() == nil; ensemble++ {
		group.Go(func() error {
			keys, err := c.replay(ensemble)
			if err != nil {
				return err
			}
			return visit(ensemble, keys)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// openAround is openChain, but does without any damaged whole file if the changes that were folded into it are still there.
func openAround(ctx context.Context, dir string, files []cutFile) (c *chain, skipped []string, err error) {
	c, err = openChain(ctx, dir, files)
	first := lastWhole(files)
	if !errors.Is(err, errDamaged) || first == 0 || files[first-1].number != files[first].number {
		return c, nil, err
	}
	if whole, errWhole := openChain(ctx, dir, files[:first+1]); errWhole == nil {
		whole.close()
		return nil, nil, err // The damage is in later changes, which every way to the cut needs.
	}
	c, skipped, errAround := openAround(ctx, dir, slices.Concat(files[:first], files[first+1:]))
	if errAround != nil {
		return nil, nil, errors.Join(err, errAround)
	}
	return c, append(skipped, files[first].path(dir)), nil
}

// lastWhole returns the index at which the last file's chain begins.
func lastWhole(files []cutFile) int {
	i := len(files) - 1
	for i > 0 && !files[i].whole {
		i--
	}
	return i
}

// openCut returns the last of some cuts as if a plain backup had been made of it.
func openCut(ctx context.Context, dir string, files []cutFile) (*Backup, error) {
	c, skipped, err := openAround(ctx, dir, files)
	if err != nil {
		return nil, err
	}
	visitLive := func(keys table.Snapshot, visit func(table.Entry)) {
		for e := range keys.All() {
			if e, live := keys.Portable(e); live {
				visit(e)
			}
		}
	}
	b := &Backup{Manifest: &c.Manifest, Close: c.close, OneOfMany: true, Skipped: skipped, closures: make([]kv.Closures, c.Ensembles)}
	b.reread = func(ctx context.Context, ensemble int, visit func(table.Entry)) error {
		keys, err := c.replay(ensemble)
		visitLive(keys, visit)
		return cmp.Or(err, ctx.Err())
	}
	b.Files = make([]File, c.Ensembles)
	if err := c.each(ctx, Parallel, func(ensemble int, keys table.Snapshot) error {
		b.Files[ensemble].Ensemble = ensemble
		visitLive(keys, func(e table.Entry) {
			b.Files[ensemble].add(e)
			b.noteFate(ensemble, e)
		})
		return nil
	}); err != nil {
		c.close()
		return nil, err
	}
	b.findUnfinished()
	return b, nil
}
