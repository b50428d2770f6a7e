package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/fault"
)

// These faults leave a cluster that must serve again while they last, with no operator's help.

const (
	// resumeAfter is the cluster's setting for the length of a blackoutOneShort.
	resumeAfter = time.Second
	// resumePatience is how long service may take to come back. Without it, it never would.
	resumePatience = 30 * time.Second
)

// loseMemory makes the victims' deaths reboots, after which they cannot show that their disks are current.
func (b *blow) loseMemory() error {
	var errs []error
	for _, n := range b.victims {
		errs = append(errs, n.LoseMemory())
	}
	return errors.Join(errs...)
}

// maybeLoseMemory is loseMemory for half of all faults.
func (b *blow) maybeLoseMemory() error {
	if b.Seed%2 == 1 {
		return nil
	}
	b.note("the runtime directory is lost")
	return b.loseMemory()
}

func (b *blow) awaitService() error {
	ctx, cancel := context.WithTimeout(b.ctx, resumePatience)
	defer cancel()
	if err := b.cluster.WaitServing(ctx); err != nil {
		return fmt.Errorf("service did not resume during %s: %w", b.Kind.Name, err)
	}
	return nil
}

// restartBesideDead leaves two victims dead, and kills the third a few times at random moments.
func restartBesideDead(b *blow) error {
	third := b.victims[0]
	if third.RuntimeDir() == "" {
		b.note("only a kill, since this machine has no directory in memory")
		return kill(b)
	}
	b.doom()
	devcluster.Kill(b.victims[1:]...)
	for range 3 {
		sleep(b.ctx, time.Duration(b.random.Int64N(int64(2*b.cfg.Lease))))
		third.Kill()
		if err := third.Start(b.ctx); err != nil {
			return err
		}
	}
	return b.awaitService()
}

// moveBesideDead leaves one victim dead, drains another, and reboots the third while peers are moving.
func moveBesideDead(b *blow) error {
	rebooted, dead, drained := b.victims[0], b.victims[1], b.victims[2]
	if len(b.members()) == b.cfg.Nodes {
		_, err := b.cluster.Add(b.ctx, 1)
		if err = errors.Join(err, b.cluster.WaitAgreed(b.ctx)); err != nil {
			return err
		}
	}
	// The moves of a small cluster would be over before the reboot could meet them.
	others := slices.DeleteFunc(b.members(), b.hit)
	slowSyncs := func(_ *node, s *fault.State, on bool) { s.SyncDelay = when(on, b.cfg.Lease/4) }
	if err := b.toggle(others, slowSyncs); err != nil {
		return err
	}
	b.doom()
	b.note("%s is dead, %s is drained, and %s reboots", dead, drained, rebooted)
	dead.Kill()
	b.meanwhile(func(ctx context.Context) error {
		return errors.Join(b.insist(ctx, "drain", drained.Name), b.insist(ctx, "drain", "--undo", drained.Name), b.insist(ctx, "rebalance", "--wait"))
	})
	// The victims are peers of one ensemble, which has to move since one of them is drained.
	hasBegun := func(v devcluster.View) bool {
		hasBoth := slices.Contains(v.Lists[0], dead.Name) && slices.Contains(v.Lists[0], rebooted.Name)
		return hasBoth && v.Version > b.views.Ensembles[v.ID-devcluster.RootID].Version
	}
	err := devcluster.Until(b.ctx, 5*time.Millisecond, func() error {
		views, err := b.cluster.Views(b.ctx)
		if err == nil && !slices.ContainsFunc(views.Ensembles, hasBegun) {
			err = errors.New("no move has begun")
		}
		return err
	})
	if err != nil {
		return err
	}
	sleep(b.ctx, time.Duration(b.random.Int64N(int64(b.cfg.Lease))))
	rebooted.Kill()
	if err := errors.Join(rebooted.LoseMemory(), rebooted.Start(b.ctx)); err != nil {
		return err
	}
	// A leader that has lost its quorum seems to serve until its lease ends.
	sleep(b.ctx, 2*b.cfg.Lease)
	return b.awaitService()
}

// insist repeats an operator's command until it succeeds.
func (b *blow) insist(ctx context.Context, args ...string) error {
	return devcluster.Until(ctx, 100*time.Millisecond, func() error {
		_, err := b.cluster.Admin(ctx, args...)
		return err
	})
}

// blackoutOneShort cuts the power of every node, and starts all but one again. Half the time, one of
// those has an old disk, which with the missing node makes the two that are tolerated.
func blackoutOneShort(b *blow) error {
	if _, err := b.cluster.Admin(b.ctx, "set", "--resume-after", resumeAfter.String()); err != nil {
		return err
	}
	b.onHeal(func() error {
		// This ends only when the missing node is back, and has heard.
		b.meanwhile(func(ctx context.Context) error { return b.insist(ctx, "set", "--resume-after", "0") })
		return nil
	})
	if err := b.cluster.WaitAgreed(b.ctx); err != nil {
		return err
	}
	nodes := b.aim(b.Aim)
	missing, forgetful := nodes[0], nodes[1]
	old, err := forgetful.Snapshot()
	if err != nil {
		return err
	}
	defer old.Remove()
	b.note("%s stays away", missing)
	if err := cutPower(b); err != nil {
		return err
	}
	if b.Seed%2 == 0 {
		b.note("%s forgets", forgetful)
		if err := forgetful.Restore(old); err != nil {
			return err
		}
	}
	if err := devcluster.StartAll(b.ctx, nodes[1:]...); err != nil {
		return err
	}
	return b.awaitService()
}
