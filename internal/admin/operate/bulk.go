package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// ensemblesAtOnce is how many are worked on side by side. Each has one small write under way, so a sale hardly notices.
const ensemblesAtOnce = 8

// walk implements bulk.Cluster, with a bar for each task.
type walk struct {
	Operator
	ctx     context.Context
	cluster *admin.Transfer
}

func (o Operator) newWalk(ctx context.Context) (*walk, error) {
	cluster, err := o.Client.Transfer(ctx)
	if err == nil && cluster.Restoring != 0 {
		err = errors.New("the cluster is being restored from a backup; `tutti restore` must finish first")
	}
	return &walk{o, ctx, cluster}, err
}

func (w *walk) Ensembles() int { return w.cluster.Ensembles }

func (w *walk) Do(order bulk.Order) (bulk.Answer, error) { return w.cluster.Order(w.ctx, order) }

// Each starts no more ensembles after an error.
func (w *walk) Each(task bulk.Task, do func(ensemble int) error) error {
	var mu sync.Mutex
	bar, left := w.print().newBar("ensembles "+string(task), w.Ensembles()), w.Ensembles()
	bar.quietAtFirst()
	defer bar.end()
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(ensemblesAtOnce)
	for ensemble := range w.Ensembles() {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			} else if err := do(ensemble); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			left--
			bar.show(left)
			return nil
		})
	}
	return group.Wait()
}

// ImportOptions are the flags of tutti import.
type ImportOptions struct {
	// Prefix is nil unless it was given.
	Prefix *string
	Merge  bool
}

// Import writes the keys of a file, whose size is zero if that is not known. Run again, it finishes an import that was interrupted.
func (o Operator) Import(ctx context.Context, file io.Reader, size int64, options ImportOptions) error {
	w, err := o.newWalk(ctx)
	if err != nil {
		return err
	}
	bar := o.print().newBar("kB of the file checked", int(size/1000))
	bar.quietAtFirst()
	show, err := untilInterrupted(ctx, func() (*backup.Show, error) {
		return backup.ReadShow(ctx, file, options.Prefix, w.Ensembles(), func(read int64) { bar.show(int(max(size-read, 0) / 1000)) })
	})
	if bar.end(); err != nil {
		return fmt.Errorf("nothing was written: %w", err)
	}
	defer show.Close()
	o.say("The file is whole: %s, for the prefix %q.", count(show.Keys, "key"), show.Prefix)
	if show.Outside > 0 {
		o.say("That includes %s outside the prefix, since a pool comes with all its claims. A pool out there that has stayed keeps its capacity and its other claims as they are now.", count(show.Outside, "key"))
	}
	command := &bulk.Command{Cluster: w, Job: show.Job, Items: show, Merge: options.Merge, Returns: show.Cluster == w.cluster.Cluster.String()}
	command.Fits = func(same int) error {
		return o.checkRoom(ctx, float64(show.Needs)*float64(show.Keys-same)/float64(max(show.Keys, 1)))
	}
	same, err := command.Import()
	if err != nil {
		return w.stop(command, err)
	}
	if same > 0 {
		o.say("Found %s there already, and left those as they were.", count(same, "key"))
	}
	o.say("Imported %s. The prefix %q is open to clients.", count(show.Keys, "key"), show.Prefix)
	return nil
}

// checkRoom refuses keys that would fill a node, and so stop every other sale. It takes them to be spread evenly.
func (o Operator) checkRoom(ctx context.Context, bytes float64) error {
	status, err := o.Client.Status(ctx, false)
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if needs := int64(bytes * float64(n.Peers) / float64(status.Ensembles.Total)); n.Up && needs > n.Spare {
			return fmt.Errorf("the keys do not fit: node %s would need about %s more, and can spare %s; delete keys, raise --memory-limit, or add nodes and rebalance",
				n.Name, size(needs), size(n.Spare))
		}
	}
	return nil
}

// mayHaveHalfAShow reports whether a job may have been under way at a loss of data. It would have closed every ensemble that kept
// its data, but only those that serve say so.
func mayHaveHalfAShow(s *admin.Status) bool {
	serving, silent := s.Ensembles.Total, false
	for _, outage := range s.Unavailable {
		for _, id := range outage.Ensembles {
			if id != quorum.Root {
				serving--
				silent = silent || !isClosed(outage) && outage.Reason != admin.Creating && outage.Reason != admin.Restoring && outage.Reason != admin.DataLost
			}
		}
	}
	return len(s.ClosedPrefixes) > 0 || serving == 0 && silent
}

// mendPrefixes follows a loss of data. It needs every ensemble to answer, unless the status shows that there is nothing to mend.
func (o Operator) mendPrefixes(ctx context.Context, s *admin.Status) error {
	if !mayHaveHalfAShow(s) {
		return nil
	}
	w, err := o.newWalk(ctx)
	if err != nil {
		return err
	}
	unfinished, over, err := bulk.Mend(w, nil)
	if err != nil {
		return fmt.Errorf("an import or a delete may be half done, and not every ensemble answers: %w", err)
	}
	for _, job := range over {
		o.say("The %s of the prefix %q was not half done, so that is no longer closed. Like any other, its keys may be missing or old in the slots that lost data.", job.Name(), job.Prefix)
	}
	for _, job := range unfinished {
		o.say("The prefix %q stays closed, since its %s had not finished. %s", job.Prefix, job.Name(), wayOut(string(job.Prefix), job.Name()))
	}
	return nil
}

// OpenPrefix gives up the import or the delete that has closed a prefix, if that is confirmed, and leaves its keys as they are.
func (o Operator) OpenPrefix(ctx context.Context, prefix string, confirmed bool) error {
	if !confirmed {
		return fmt.Errorf("keys may be missing from the prefix %q, so sold seats may show as free; if you have put that right, or will, give --yes", prefix)
	}
	w, err := o.newWalk(ctx)
	if err != nil {
		return err
	}
	switch wasClosed, err := (&bulk.Command{Cluster: w, Job: kv.Job{Prefix: []byte(prefix)}}).GiveUp(); {
	case err != nil:
		return fmt.Errorf("the prefix may still be closed, so run this again: %w", err)
	case !wasClosed:
		return fmt.Errorf("no import or delete has closed the prefix %q; `tutti status` shows those that are closed", prefix)
	}
	o.say("The prefix %q is open to clients, with its keys as they were left.", prefix)
	return nil
}

// Delete says what it would delete, and does so if that is confirmed.
func (o Operator) Delete(ctx context.Context, prefix string, confirmed bool) error {
	w, err := o.newWalk(ctx)
	if err != nil {
		return err
	}
	command := &bulk.Command{Cluster: w, Job: kv.Job{Prefix: []byte(prefix)}}
	found, closed, err := command.Survey()
	if err != nil {
		return fmt.Errorf("nothing was deleted: %w", err)
	} else if prefix == "" && !closed {
		return errors.New("the prefix is empty, which would delete every key; give the one with which a show's keys start, such as 'seat:e01:'")
	}
	o.print().tally(prefix, found)
	switch {
	case found.Keys() == 0 && !closed:
		return nil
	case !confirmed && closed:
		o.say("The prefix is closed to clients, since an import or a delete has not finished. To delete its keys and open it, run this again with --yes.")
		return nil
	case !confirmed:
		o.say("Nothing has been deleted. To delete them, run this again with --yes.")
		return nil
	}
	deleted, err := command.Delete()
	switch {
	case err != nil:
		return w.stop(command, err)
	case deleted < 0:
		o.say("An earlier run had finished deleting, so keys that clients have made since then stay. The prefix %q is open to clients.", prefix)
	default:
		o.say("Deleted %s. The prefix %q is open to clients.", count(deleted, "key"), prefix)
	}
	return nil
}

func (p printer) tally(prefix string, t bulk.Tally) {
	if t.Keys() == 0 {
		p.say("The prefix %q has no keys to delete.", prefix)
		if strings.HasSuffix(prefix, "*") {
			p.say("A prefix is plain text, so leave the * out.")
		}
	} else {
		p.say("The prefix %q has %s, such as %q.", prefix, count(t.Keys(), "key"), t.Sample)
	}
	for _, row := range []struct {
		n    int
		what string
	}{
		{t.Strings - t.Guarded, "strings without a guard"}, {t.Guarded, "guarded strings"}, {t.Pools, "pools"},
		{t.Claims - t.ClaimsOutside - t.PoolsOutside, "claims"},
		{t.ClaimsOutside, "claims OUTSIDE the prefix, which go with their pools"},
		{t.PoolsOutside, "claims on pools OUTSIDE the prefix; those pools stay, and get the amounts back"},
		{t.Replies, "saved replies besides, which stay until they end"},
	} {
		if row.n > 0 {
			p.say("  %12s  %s", humanize.Comma(int64(row.n)), row.what)
		}
	}
}

// stop explains why a command has failed. One that is interrupted before it has changed a key opens its prefix again.
func (w *walk) stop(command *bulk.Command, err error) error {
	job := command.Job
	if _, refused := errors.AsType[bulk.Refusal](err); refused {
		return fmt.Errorf("nothing was changed: %w", err)
	} else if errors.Is(err, bulk.ErrTakenOver) {
		return fmt.Errorf("%w, so this one has stopped; `tutti status` shows whether %q is still closed", err, job.Prefix)
	} else if !command.Began() {
		return fmt.Errorf("this run has changed no key, and closed none: %w", err)
	} else if w.ctx.Err() != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), patience)
		defer cancel()
		w.ctx, err = ctx, errors.New("interrupted")
		if opened, _ := command.Abandon(); opened {
			return fmt.Errorf("interrupted before any key was changed; the prefix %q is open to clients", job.Prefix)
		}
	}
	return fmt.Errorf("%w\nThe %s has not finished, so the prefix %q may be closed to clients. %s", err, job.Name(), job.Prefix, wayOut(string(job.Prefix), job.Name()))
}

func wayOut(prefix, job string) string {
	deletion := fmt.Sprintf("tutti delete --prefix %s --yes", shellWord(prefix))
	if job == "delete" {
		return "To finish it: " + deletion
	}
	return "Run the same import again. To give it up, see `tutti open --help`, or delete all the prefix's keys: " + deletion
}

// shellWord quotes text for a shell, and keeps control characters from the terminal.
func shellWord(text string) string {
	if quoted := fmt.Sprintf("%q", text); quoted[1:len(quoted)-1] != text {
		return "$'" + strings.ReplaceAll(quoted[1:len(quoted)-1], "'", `\'`) + "'"
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func (p printer) closedPrefixes(s *admin.Status) {
	for _, c := range s.ClosedPrefixes {
		p.say("  closed     the prefix %q refuses clients in %d of %d ensembles, until its %s has finished", c.Prefix, c.Ensembles, s.Ensembles.Total, c.For)
		p.say("             Has that command stopped? %s", wayOut(c.Prefix, c.For))
	}
}
