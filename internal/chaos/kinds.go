package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/devcluster"
	"github.com/brightgate/tutti/internal/fault"
)

// Kind is one way to hurt a cluster.
type Kind struct {
	Name, About string
	// family picks its colour in the report.
	family string
	reach  reach
	// badDisk marks faults that leave a victim without data that it once had. The protocol
	// tolerates a minority of such peers until they have caught up.
	badDisk bool
	// silences marks faults whose victims can take no part in any quorum.
	silences bool
	// strike puts the fault in force. It registers with the blow whatever will heal it.
	strike func(*blow) error
}

// reach says whom a kind of fault takes as its victims.
type reach uint8

const (
	minority reach = iota // one or two nodes
	majority              // three peers of one ensemble
	everyone
	nobody
)

// Kinds lists every fault.
var Kinds = []*Kind{
	{Name: "kill", family: "process", About: "SIGKILL, then a restart with the same disk",
		strike: kill},
	{Name: "restart", family: "process", About: "SIGTERM, then a restart",
		strike: terminate},
	{Name: "freeze", family: "process", About: "SIGSTOP, then SIGCONT",
		strike: freeze},
	{Name: "power-cut", family: "process", About: "death in the middle of syncs, losing unsynced writes",
		strike: cutPower},
	{Name: "old-disk", family: "disk", About: "a restart with an earlier copy of the disk",
		badDisk: true, strike: oldDisk},
	{Name: "empty-disk", family: "disk", About: "a restart with no data",
		badDisk: true, strike: emptyDisk},
	{Name: "corrupt-disk", family: "disk", About: "a restart with a damaged file; emptied if the node refuses it",
		badDisk: true, strike: corruptDisk},
	{Name: "slow-disk", family: "disk", About: "syncs take 150 ms",
		strike: setting(func(s *fault.State, on bool) { s.SyncDelay = when(on, 150*time.Millisecond) })},
	{Name: "stalled-disk", family: "disk", About: "no write or sync returns",
		strike: setting(func(s *fault.State, on bool) { s.Stalled = on })},
	{Name: "full-disk", family: "disk", About: "writes fail with ENOSPC",
		strike: fatal(setting(func(s *fault.State, on bool) { s.Full = on }))},
	{Name: "failing-sync", family: "disk", About: "syncs fail, and drop their data",
		strike: fatal(setting(func(s *fault.State, on bool) { s.FailSyncs = on }))},
	{Name: "partition", family: "network", About: "cut off from the other nodes, but not from clients",
		strike: partition},
	{Name: "deaf", family: "network", About: "one-way cut: sends, but hears no other node",
		strike: deafen},
	{Name: "mute", family: "network", About: "one-way cut: hears, but no other node hears it",
		strike: mute},
	{Name: "partial-cut", family: "network", About: "cut off from about half of the other nodes",
		strike: cutSome},
	{Name: "delay", family: "network", About: "frames take 50 to 150 ms each way",
		strike: degrade(fault.Link{Delay: 50 * time.Millisecond, Jitter: 100 * time.Millisecond})},
	{Name: "loss", family: "network", About: "30% of frames vanish each way",
		strike: degrade(fault.Link{Loss: 0.3})},
	{Name: "clock-ahead", family: "clock", About: "the wall clock jumps an hour forward",
		strike: skew(time.Hour)},
	{Name: "clock-behind", family: "clock", About: "the wall clock jumps an hour back",
		strike: skew(-time.Hour)},

	{Name: "kill-majority", family: "process", About: "three peers of an ensemble are killed",
		reach: majority, silences: true, strike: kill},
	{Name: "freeze-majority", family: "process", About: "three peers of an ensemble are frozen",
		reach: majority, silences: true, strike: freeze},
	{Name: "isolate-majority", family: "network", About: "three peers of an ensemble are each cut off",
		reach: majority, silences: true, strike: isolate},
	{Name: "split", family: "network", About: "three peers of an ensemble are cut off together",
		reach: majority, strike: partition},
	{Name: "blackout", family: "process", About: "a power cut on every node",
		reach: everyone, silences: true, strike: cutPower},
	{Name: "bad-network", family: "network", About: "5% loss and 5 to 25 ms of delay between all nodes", reach: everyone,
		strike: degrade(fault.Link{Loss: 0.05, Delay: 5 * time.Millisecond, Jitter: 20 * time.Millisecond})},
	{Name: "slow-gossip", family: "network", About: "all gossip takes 3 s, and 20% of it vanishes", reach: everyone,
		strike: setting(func(s *fault.State, on bool) { s.Gossip = when(on, fault.Link{Loss: 0.2, Delay: 3 * time.Second}) })},
	{Name: "overload", family: "pressure", About: "clients send more large writes than the cluster can take",
		reach: nobody, strike: overload},
	rebalance,
}

var rebalance = &Kind{Name: "rebalance", family: "pressure", About: "a node is added or removed, and peers move", reach: nobody, strike: resize}

// KindsNamed looks faults up by name.
func KindsNamed(names ...string) (kinds []*Kind, err error) {
	for _, name := range names {
		i := slices.IndexFunc(Kinds, func(k *Kind) bool { return k.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault called %q: tutti chaos --help lists them", name)
		}
		kinds = append(kinds, Kinds[i])
	}
	return kinds, nil
}

// MarshalText implements encoding.TextMarshaler.
func (k *Kind) MarshalText() ([]byte, error) { return []byte(k.Name), nil }

func when[T any](on bool, v T) (zero T) {
	if on {
		return v
	}
	return zero
}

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
	return nil
}

func terminate(b *blow) error {
	b.doom()
	for _, n := range b.victims {
		b.meanwhile(func(ctx context.Context) error {
			// Its status may be a failure if the node had already left the cluster.
			if err := n.Terminate(ctx); ctx.Err() != nil {
				return err
			}
			return nil
		})
	}
	b.onHeal(func() error {
		for _, n := range b.victims {
			_ = n.Wait(b.ctx)
		}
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
	return nil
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

func emptyDisk(b *blow) error {
	_ = kill(b)
	var errs []error
	for _, n := range b.victims {
		errs = append(errs, b.wipe(n))
	}
	return errors.Join(errs...)
}

// corruptDisk leaves it to the node to notice. If it starts, the damage had better be harmless.
func corruptDisk(b *blow) error {
	_ = kill(b)
	for _, n := range b.victims {
		what, err := b.damage(n.Data)
		if err != nil {
			return err
		}
		b.note("%s: %s", n, what)
		b.onHeal(func() error {
			err := n.Start(b.ctx)
			if err == nil || !strings.Contains(err.Error(), "is damaged") {
				return nil // any other failure is met again, and reported, when the episode ends
			}
			b.note("%s refused its disk", n)
			return b.wipe(n)
		})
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
	return setting(func(s *fault.State, on bool) { s.WallOffset = when(on, by) })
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

func degrade(l fault.Link) func(*blow) error {
	return func(b *blow) error { return b.links(l, b.touches) }
}
