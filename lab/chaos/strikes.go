package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/fault"
)

// fatal is for faults that a node answers by stopping.
func fatal(strike func(*blow) error) func(*blow) error {
	return func(b *blow) error {
		b.doom()
		return strike(b)
	}
}

func kill(b *blow) error {
	b.doom()
	devcluster.Kill(b.victims...)
	return b.maybeLoseMemory()
}

func terminate(b *blow) error {
	b.doom()
	var exits errgroup.Group
	for _, n := range b.victims {
		exits.Go(func() error {
			// Its status may be a failure if it had just been removed, or has lost power since.
			if err := n.Terminate(b.ctx); b.ctx.Err() != nil {
				return err
			}
			return nil
		})
	}
	b.onHeal(func() error {
		// A later fault may have frozen a victim on its way out.
		for _, n := range b.victims {
			n.Thaw()
		}
		return errors.Join(exits.Wait(), b.maybeLoseMemory())
	})
	return nil
}

// stutter pauses for about as long as a lease, so that leaders wake in the middle of elections.
func stutter(b *blow) error {
	ctx, stop := context.WithCancel(b.ctx)
	var wg sync.WaitGroup
	for _, n := range b.victims {
		random := rand.New(rand.NewPCG(b.Seed, uint64(n.Index)))
		share := func(least, most float64) time.Duration {
			return time.Duration(float64(b.cfg.Lease) * (least + (most-least)*random.Float64()))
		}
		wg.Go(func() {
			for ctx.Err() == nil {
				n.Freeze()
				sleep(ctx, share(0.6, 1.2))
				n.Thaw()
				sleep(ctx, share(0.1, 0.6))
			}
		})
	}
	b.onHeal(func() error {
		stop()
		wg.Wait()
		return nil
	})
	return nil
}

func freeze(b *blow) error {
	for _, n := range b.victims {
		n.Freeze()
		b.onHeal(func() error {
			n.Thaw()
			return nil
		})
	}
	return nil
}

// cutPower slows syncs down first, so that the cut finds writes that are not yet safe.
func cutPower(b *blow) error {
	b.doom()
	slow := func(s *fault.State, on bool) { s.SyncDelay = when(on, 40*time.Millisecond) }
	for _, n := range b.victims {
		n.Thaw()
		b.switchOf(n).Change(func(s *fault.State) { slow(s, true) })
	}
	time.Sleep(time.Duration(150+b.random.IntN(40)) * time.Millisecond)
	for _, n := range b.victims {
		b.switchOf(n).CutPower(b.random.Uint64())
		b.switchOf(n).Change(func(s *fault.State) { slow(s, false) })
	}
	for _, n := range b.victims {
		if _ = n.Wait(b.ctx); n.Running() {
			return fmt.Errorf("%s outlived its power cut", n)
		}
	}
	return b.loseMemory()
}

// oldDisk goes back to the start of the episode or, half the time, to an earlier one.
func oldDisk(b *blow) error {
	_ = kill(b)
	for _, n := range b.victims {
		// A node that has only just joined, or been emptied, has no earlier disk.
		if copies := b.snapshots[n]; len(copies) > 0 {
			if err := n.Restore(copies[b.random.IntN(len(copies))]); err != nil {
				return err
			}
		}
	}
	return nil
}

// amnesia sets the trap that an old disk makes. For a while only the three victims acknowledge
// writes; then one forgets them, and the other two are cut off. The rest of the ensemble is
// now a majority that must not serve.
func amnesia(b *blow) error {
	if len(b.victims) < 3 {
		return nil
	}
	forgetful, witnesses := b.victims[2], b.victims[:2]
	if b.taken[forgetful] > 1 || forgetful == b.leaver {
		b.note("only a split, since %s has troubles already", forgetful)
		return partition(b)
	}
	old, err := forgetful.Snapshot()
	if err != nil {
		return err
	}
	defer os.RemoveAll(string(old))
	lost := fault.Link{Loss: 1}
	if err := b.links(lost, func(from, to *node) bool { return b.hit(from) != b.hit(to) }); err != nil {
		return err
	}
	sleep(b.ctx, 2*b.cfg.Lease)
	b.doom()
	forgetful.Kill()
	b.note("%s forgets", forgetful)
	knows := func(n *node) bool { return slices.Contains(witnesses, n) }
	err = errors.Join(
		forgetful.Restore(old),
		b.links(lost, func(from, to *node) bool { return knows(from) != knows(to) }),
		b.links(fault.Link{}, func(from, to *node) bool { return b.touches(from, to) && !knows(from) && !knows(to) }),
	)
	if err != nil {
		return err
	}
	return forgetful.Start(b.ctx)
}

func emptyDisk(b *blow) error {
	_ = kill(b)
	var errs []error
	for _, n := range b.victims {
		errs = append(errs, b.wipe(n))
	}
	return errors.Join(errs...)
}

// corruptDisk leaves it to the node to notice: when it starts, or later, or never if the damage
// is to data that nobody needs any more.
func corruptDisk(b *blow) error {
	_ = kill(b)
	for _, n := range b.victims {
		what, err := b.damage(n.Data)
		if err != nil {
			return err
		}
		b.note("%s: %s", n, what)
		b.damaged[n] = b.strike
	}
	return nil
}

func (b *blow) damage(dir string) (what string, err error) {
	var files []string
	err = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if info, _ := os.Stat(path); info != nil && !info.IsDir() && info.Size() > 0 {
			files = append(files, path)
		}
		return err
	})
	if err != nil || len(files) == 0 {
		return "nothing to damage", err
	}
	path := files[b.random.IntN(len(files))]
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	at, name := b.random.IntN(len(data)), filepath.Base(path)
	switch b.random.IntN(4) {
	case 0:
		return "removed " + name, os.Remove(path)
	case 1:
		return fmt.Sprintf("cut %s at byte %d of %d", name, at, len(data)), os.Truncate(path, int64(at))
	}
	data[at] ^= 1 << b.random.IntN(8)
	return fmt.Sprintf("flipped a bit of %s in byte %d of %d", name, at, len(data)), os.WriteFile(path, data, 0o600)
}

func setting(set func(s *fault.State, on bool)) func(*blow) error {
	return func(b *blow) error { return b.toggle(b.victims, func(_ *node, s *fault.State, on bool) { set(s, on) }) }
}

func skew(by time.Duration) func(*blow) error {
	return func(b *blow) error {
		if b.sharedTime {
			b.note("nothing, since too many clocks are wrong already")
			return nil
		}
		b.skewed = true
		return b.setClocks(b.victims, by)
	}
}

func (b *blow) setClocks(nodes []*node, by time.Duration) error {
	return b.toggle(nodes, func(_ *node, s *fault.State, on bool) { s.WallOffset = when(on, by) })
}

// shareWrongTime does what a rack's time server and its switch can do together. Most of the
// fleet's clocks stay right, as is assumed, so it takes seven nodes for three to be wrong. Odd
// seeds set the clocks ahead.
func shareWrongTime(b *blow) error {
	if b.skewed {
		b.note("only a split, since some clocks are wrong already")
		return partition(b)
	}
	b.sharedTime = true
	fleet := len(b.members()) - when(b.mover != nil, 1)
	wrong := b.victims[:min(len(b.victims), (fleet-1)/2)]
	by := []time.Duration{-time.Hour, time.Hour}[b.Seed%2]
	b.note("the clocks of %v are off by %v", wrong, by)
	if err := b.setClocks(wrong, by); err != nil {
		return err
	}
	return partition(b)
}

// links puts every direction between two nodes that is picked into one condition.
func (b *blow) links(l fault.Link, picked func(from, to *node) bool) error {
	nodes := b.members()
	return b.toggle(nodes, func(to *node, s *fault.State, on bool) {
		for _, from := range nodes {
			if from != to && picked(from, to) {
				s.From[from.Name] = when(on, l)
			}
		}
	})
}

// cut loses what is sent or, half the time, delivers it all when the cut heals.
func (b *blow) cut(picked func(from, to *node) bool) error {
	if b.random.IntN(2) == 0 {
		b.note("frames are held, not lost")
		return b.links(fault.Link{Held: true}, picked)
	}
	return b.links(fault.Link{Loss: 1}, picked)
}

func (b *blow) hit(n *node) bool            { return slices.Contains(b.victims, n) }
func (b *blow) touches(from, to *node) bool { return b.hit(from) || b.hit(to) }

func partition(b *blow) error {
	return b.cut(func(from, to *node) bool { return b.hit(from) != b.hit(to) })
}
func isolate(b *blow) error { return b.cut(b.touches) }
func deafen(b *blow) error  { return b.cut(func(_, to *node) bool { return b.hit(to) }) }
func mute(b *blow) error    { return b.cut(func(from, _ *node) bool { return b.hit(from) }) }

func cutSome(b *blow) error {
	others := slices.DeleteFunc(b.shuffled(b.members()), b.hit)
	far := others[:(len(others)+b.random.IntN(2))/2]
	b.note("cut off from %v", far)
	return b.cut(func(from, to *node) bool {
		return b.hit(from) && slices.Contains(far, to) || b.hit(to) && slices.Contains(far, from)
	})
}

func shred(b *blow) error {
	cuts := make(map[[2]*node]bool)
	for _, from := range b.members() {
		for _, to := range b.members() {
			cuts[[2]*node{from, to}] = b.random.IntN(4) == 0
		}
	}
	return b.cut(func(from, to *node) bool { return cuts[[2]*node{from, to}] })
}

func degrade(l fault.Link) func(*blow) error {
	return func(b *blow) error { return b.links(l, b.touches) }
}
