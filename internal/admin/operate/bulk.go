package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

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

// startWithin is long enough for an election.
const startWithin = 10 * time.Second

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

// startJob gives up soon if the cluster does not answer. An answer that came late would make an old command look new.
func (o Operator) startJob(ctx context.Context, prefix string) (*walk, *bulk.Command, error) {
	deadline := time.Now().Add(startWithin)
	soon, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	w, err := o.newWalk(soon)
	if err != nil {
		return nil, nil, err
	}
	command, err := bulk.Start(w, rand.Uint64()|1)
	if time.Now().After(deadline) {
		err = fmt.Errorf("ensemble %d has not answered within %v, so nothing was changed; see `tutti status`", bulk.Home, startWithin)
	}
	w.ctx, command.Prefix = ctx, []byte(prefix)
	return w, command, err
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
	Prefix       *string
	Merge, Again bool
	Others       bulk.OtherClaims
}

// Import writes the keys of a file, whose size is zero if that is not known. Run again, it finishes an import that was interrupted.
func (o Operator) Import(ctx context.Context, file io.Reader, size int64, options ImportOptions) error {
	w, command, err := o.startJob(ctx, "")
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
	if options.Merge && options.Prefix == nil && !show.IsExport {
		return fmt.Errorf("nothing was written: --merge closes keys that are not the file's, so say which with --prefix; the file's keys all start with %q", show.Prefix)
	}
	o.say("The file is whole: %s, for the prefix %q.", count(show.Keys, "key"), show.Prefix)
	if show.Skipped > 0 {
		o.say("That leaves out %s above the header.", count(show.Skipped, "line"))
	}
	if show.Outside > 0 {
		o.say("That includes %s outside the prefix, since a pool comes with all its claims. A pool out there that exists here keeps its capacity.", count(show.Outside, "key"))
	}
	command.Job, command.Items, command.Merge, command.Again = show.Job, show, options.Merge, options.Again
	command.Others, command.FromHere = options.Others, show.Cluster == w.cluster.Cluster.String()
	command.Fits = func(same int) error {
		return o.checkRoom(ctx, float64(show.Needs)*float64(show.Keys-same)/float64(max(show.Keys, 1)))
	}
	same, outcome, err := command.Import()
	if errors.Is(err, bulk.ErrRepeat) {
		err = fmt.Errorf("%w\nThose may have been refunded or sold again. To write the missing keys all the same, give --again", err)
	}
	if err != nil {
		return w.stop(command, err)
	} else if same > 0 {
		o.say("Found %s there already, and left those as they were.", count(same, "key"))
	}
	switch outcome {
	case bulk.DoneBefore:
		o.say("Imported by an earlier run, so this one has written nothing. The prefix %q is open to clients.", show.Prefix)
	case bulk.Done:
		o.say("Imported %s, with guards. The prefix %q is open to clients.", count(show.Keys, "key"), show.Prefix)
	default:
		w.howToReplay(show, outcome == bulk.AwaitedReplayBefore)
	}
	return nil
}

// howToReplay leaves the choice of request keys to a look at each. No record says which saved replies a cluster has. That look is
// right only once, since it cannot tell an old reply from one of the replay.
func (w *walk) howToReplay(show *backup.Show, mayHaveBegun bool) {
	instant := "their export"
	if !show.At.IsZero() {
		instant = backup.Stamp(show.At)
	}
	imported := fmt.Sprintf("Imported %s, as they were at %s.", count(show.Keys, "key"), instant)
	requestKeys := `First ask EXISTS of each request key. One that exists has its old reply, and would apply nothing, so give
     those requests fresh request keys that have never been used. The others keep their own, so that a resend finds its reply.
     Choose only once, and write the choice down. If any of this replay has been sent before, as before a loss of data, keep the
     request keys that it had, unless the prefix has been deleted since. Under another key a request would apply twice.`
	if mayHaveBegun {
		imported = fmt.Sprintf("Imported %s from %s in an earlier run, so this one has written nothing. What has been replayed since is still there.", count(show.Keys, "key"), instant)
		requestKeys = `If the replay has begun, keep the request keys that you chose for it. EXISTS now finds the replay's own replies too, and
     under another key a request would apply twice. So would one whose KEEP has passed, so read the keys, and leave out what is there.
     Only if nothing has been sent yet, ask EXISTS of each request key, use fresh ones for those that exist, and write that down.`
	}
	w.say(`%s The prefix %q stays closed to clients, since later sales are missing.
  1. Put back from your own records what was sold or refunded since then, through a gateway that you then stop:
       tutti gateway --replay --listen 127.0.0.1:6390
     %s
  2. tutti open --prefix %s`, imported, show.Prefix, requestKeys, shellWord(string(show.Prefix)))
	if show.ClosedSlots != "" {
		w.say(`Warning: the file's backup was taken before "tutti open" had followed a restore or a loss of data, so it may lack earlier sales too.
In step 1, put back all that the file lacks in the slots %q, however long ago it was sold.`, show.ClosedSlots)
	}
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
	var closed []kv.Closure
	var over []kv.Job
	_, command, err := o.startJob(ctx, "")
	if err == nil {
		closed, over, err = command.Mend()
	}
	if err != nil {
		return fmt.Errorf("an import or a delete may be half done, and could not be mended: %w", err)
	}
	for _, job := range over {
		o.say("The %s of the prefix %q was not half done, so that is no longer closed. Like any other, its keys may be missing or old in the slots that lost data.", job.Name(), job.Prefix)
	}
	for _, c := range closed {
		o.say("The prefix %q stays closed for its %s. %s", c.Prefix, c.Name(), wayOut(string(c.Prefix), c.Name(), c.Stage == kv.Replaying))
	}
	return nil
}

// OpenPrefix lets clients use a prefix whose import has finished. If that is confirmed, it gives up an unfinished job too, and leaves its keys as they are.
func (o Operator) OpenPrefix(ctx context.Context, prefix string, confirmed bool) error {
	w, command, err := o.startJob(ctx, prefix)
	if err != nil {
		return err
	}
	switch isWhole, err := command.Open(confirmed); {
	case errors.Is(err, bulk.ErrNotClosed):
		return fmt.Errorf("%w %q; `tutti status` shows those that are closed", err, prefix)
	case errors.Is(err, bulk.ErrUnfinished):
		return fmt.Errorf("the %s of the prefix %q has not finished, or data has been lost since, so sold seats may show as free. %s\n"+
			"Only if that cannot be done, and you have put the keys right, give --yes", command.Name(), prefix, wayOut(prefix, command.Name(), false))
	case isOutdated(err):
		return w.stop(command, err)
	case err != nil:
		return fmt.Errorf("the prefix may still be closed, so run this again: %w", err)
	case isWhole:
		o.say("The prefix %q is open to clients.", prefix)
	default:
		o.say("The prefix %q is open to clients, with its keys as they were left.", prefix)
	}
	return nil
}

// DeleteOptions are the flags of tutti delete.
type DeleteOptions struct{ Confirmed, Again bool }

// Delete says what it would delete, and does so if that is confirmed.
func (o Operator) Delete(ctx context.Context, prefix string, options DeleteOptions) error {
	w, command, err := o.startJob(ctx, prefix)
	if err != nil {
		return err
	}
	found, closed, err := command.Survey()
	if err != nil {
		return fmt.Errorf("nothing was deleted: %w", err)
	} else if prefix == "" && (closed == nil || closed.File != 0) {
		return errors.New("the prefix is empty, which would delete every key; give the one with which a show's keys start, such as 'seat:e01:'")
	}
	o.print().tally(prefix, found)
	switch isIdle := found.Keys() == 0 && closed == nil; {
	case isIdle && options.Confirmed:
		return command.Dismiss()
	case isIdle:
		return nil
	case !options.Confirmed && closed != nil:
		o.say("The prefix is closed to clients for its %s; `tutti status` shows the way out. Nothing has been deleted, since --yes was not given.", closed.Name())
		return nil
	case !options.Confirmed:
		o.say("Nothing has been deleted. To delete them, run this again with --yes.")
		return nil
	}
	command.Again = options.Again
	switch deleted, outcome, err := command.Delete(); {
	case errors.Is(err, bulk.ErrRepeat) && found.Keys() > 0:
		return fmt.Errorf("nothing was deleted: an earlier delete of the prefix %q is over, and it is open to clients, so these keys may be new sales. "+
			"Only if they are to go too, give --again", prefix)
	case err != nil && !errors.Is(err, bulk.ErrRepeat):
		return w.stop(command, err)
	case outcome == bulk.DoneBefore:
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
		{t.Strings - t.Guarded, "strings without a guard"}, {t.Guarded, "guarded strings"}, {t.Pools - t.MadePools, "pools"},
		{t.MadePools, "pools that takes have made, which an export does not count"},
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
	if _, refused := errors.AsType[bulk.Refusal](err); refused || w.cluster.Version < bulk.Version {
		return fmt.Errorf("nothing was changed: %w", err)
	} else if isOutdated(err) {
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
	return fmt.Errorf("%w\nThe %s has not finished, so the prefix %q may be closed to clients. %s", err, job.Name(), job.Prefix, wayOut(string(job.Prefix), job.Name(), false))
}

func isOutdated(err error) bool {
	return errors.Is(err, bulk.ErrTakenOver) || errors.Is(err, bulk.ErrLoss)
}

// wayOut never advises deleting an import's prefix, which may have keys that the import did not write.
func wayOut(prefix, job string, finished bool) string {
	switch {
	case finished && job == "delete":
		return "To open it: tutti open --prefix " + shellWord(prefix)
	case finished:
		return "Once any sales since the file was made have been put back: tutti open --prefix " + shellWord(prefix)
	case job == "delete":
		return fmt.Sprintf("To finish it: tutti delete --prefix %s --yes", shellWord(prefix))
	}
	return "To finish it, run the same import again."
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
		until, question := "until its "+c.For+" has finished", "Has that command stopped? "
		if c.Finished {
			until, question = "although its "+c.For+" is over", ""
		}
		p.say("  closed     the prefix %q refuses clients in %d of %d ensembles, %s", c.Prefix, c.Ensembles, s.Ensembles.Total, until)
		p.say("             %s%s", question, wayOut(c.Prefix, c.For, c.Finished))
	}
}
