package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file bounds an Archive. Now and then it folds a chain into a whole file, which asks nothing of the nodes.
// That bounds what a restore must read, and lets older files go. Between folds it checks the chain for damage.

const (
	// A chain is folded when its changes are foldRatio times the size of its whole file, or are in longestChain files.
	foldRatio    = 2
	longestChain = 300
	// foldsAtOnce is how many ensembles are folded at once. It leaves processors for the cuts that go on meanwhile.
	foldsAtOnce = 2
	// checkedPerCut is how many bytes the checks may read for each cut, on average.
	checkedPerCut = 16 << 20
	// longestGap is the most that is promised to pass between two cuts.
	longestGap = 5 * time.Second
)

// growth is the size of a chain.
type growth struct {
	wholeBytes, changedBytes int64
	steps                    int
}

func (g *growth) add(f cutFile, size int64) {
	if f.whole {
		*g = growth{wholeBytes: size}
	} else {
		g.changedBytes, g.steps = g.changedBytes+size, g.steps+1
	}
}

// rereading is the result of a fold or a check.
type rereading struct {
	// wholeBytes is the size of the file that a fold has made.
	wholeBytes int64
	err        error
}

// tidy follows each cut.
func (a *Archive) tidy(ctx context.Context) {
	select {
	case result := <-a.reread:
		if a.reread = nil; result.err == nil {
			a.wholeBytes = cmp.Or(result.wholeBytes, a.wholeBytes)
		} else if errors.Is(result.err, errDamaged) {
			a.beginAfresh(result.err)
			return
		} else {
			a.warn(fmt.Errorf("cannot check the changes or merge them into a whole copy, so old cuts stay for longer: %w", result.err))
		}
	default:
	}
	files, err := listCuts(a.dir)
	if err == nil && !endsInChain(files) {
		a.beginAfresh(errors.New("one of its files has been deleted"))
		return
	} else if err == nil {
		err = a.prune(ctx, files, 0)
	}
	if err != nil {
		a.warn(fmt.Errorf("cannot delete old cuts: %w", err))
	} else if a.unchecked++; a.reread == nil {
		a.rereadIfDue(ctx, files)
	}
}

// rereadIfDue begins to fold or to check the chain of the last file. Either finds any damage.
func (a *Archive) rereadIfDue(ctx context.Context, files []cutFile) {
	job := check
	if a.changedBytes >= foldRatio*a.wholeBytes || a.steps >= longestChain {
		job, a.changedBytes, a.steps = fold, 0, 0
	} else if a.unchecked*checkedPerCut < a.wholeBytes+a.changedBytes {
		return
	}
	done := make(chan rereading, 1)
	a.reread, a.unchecked = done, 0
	go func() {
		size, err := job(ctx, a.dir, files)
		done <- rereading{size, err}
	}()
}

// endsInChain reports whether no file is missing between the last and a whole one.
func endsInChain(files []cutFile) bool {
	last := len(files) - 1
	for last > 0 && !files[last].whole && files[last-1].number == files[last].number-1 {
		last--
	}
	return last >= 0 && files[last].whole
}

// makeRoom deletes what a cut that did not fit would have outdated. A full disk would otherwise stay full.
func (a *Archive) makeRoom(ctx context.Context, at time.Time) {
	a.unsaved, a.tried = a.unsaved+between(cmp.Or(a.tried, a.last.at), at), at
	files, err := listCuts(a.dir)
	if err == nil {
		err = a.prune(ctx, files, a.unsaved)
	}
	if err != nil {
		a.warn(fmt.Errorf("cannot make room: %w", err))
	}
}

// between returns how much of the time from one cut to the next counts towards the retention.
func between(earlier, later time.Time) time.Duration {
	return min(max(later.Sub(earlier), 0), longestGap)
}

// prune keeps what a restore needs for any cut that is at most keep old, given the age of the last. Only later cuts make one
// older, so neither the loss of the cluster, nor a long outage, nor a step of its clocks deletes the history.
func (a *Archive) prune(ctx context.Context, files []cutFile, age time.Duration) error {
	// While some file is known to be damaged, a whole one replaces those before it only if it passes a check.
	replacesEarlier := func(f cutFile) bool {
		if !f.whole || a.base != 0 {
			return f.whole
		}
		_, err := check(ctx, a.dir, []cutFile{f})
		return err == nil
	}
	needed := max(len(files)-1, 0)
	for ; needed > 0 && (age < a.keep || !replacesEarlier(files[needed])); needed-- {
		age += between(files[needed-1].at, files[needed].at)
	}
	for _, f := range files[:needed] {
		if err := os.Remove(f.path(a.dir)); err != nil {
			return err
		}
	}
	return nil
}

// check reads what fold would, and writes nothing.
func check(ctx context.Context, dir string, files []cutFile) (int64, error) {
	c, err := openChain(ctx, dir, files)
	if err == nil {
		c.close()
	}
	return 0, err
}

// fold writes a whole file for the last of some cuts, and returns its size.
func fold(ctx context.Context, dir string, files []cutFile) (int64, error) {
	c, err := openChain(ctx, dir, files)
	if err != nil {
		return 0, err
	}
	defer c.close()
	file := files[len(files)-1]
	file.whole = true
	return file.write(dir, trailer{Manifest: c.Manifest, Cut: c.Cut}, func(w io.Writer) error {
		return c.each(ctx, foldsAtOnce, func(ensemble int, keys table.Snapshot) error {
			return (&pieceWriter{to: w}).write(replacing, ensemble, table.Snapshot{}, keys)
		})
	})
}
