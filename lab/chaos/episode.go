package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/history"
)

// episode is an Episode while it runs.
type episode struct {
	*run
	ctx    context.Context
	record *Record
	// views is the metadata as the episode began.
	views devcluster.Views
	// taken counts the faults that have singled a node out; those of a minority pass it over.
	taken map[*node]int
	// doomed has the nodes that may die.
	doomed map[*node]bool
	// damaged has the nodes with a corrupt disk, and the fault that did it.
	damaged map[*node]*Strike
	// skewed is set once a fault of a minority has made clocks wrong, and sharedTime once one of a
	// majority has. An episode has only one of the two, or most clocks might be wrong.
	skewed, sharedTime bool
	// mover is the node being added or removed; leaver is the same, if it is being removed.
	mover, leaver *node
	chores        errgroup.Group
}

// blow is a Fault while it is in force.
type blow struct {
	*episode
	Fault
	random  *rand.Rand
	victims []*node
	strike  *Strike
	heals   []func() error
	deadly  bool
}

func (r *run) play(ctx context.Context, plan Episode, record *Record) (err error) {
	ctx, cancel := context.WithTimeout(ctx, plan.Hold+r.cfg.Patience)
	e := &episode{
		run: r, ctx: ctx, record: record,
		taken: make(map[*node]int), doomed: make(map[*node]bool), damaged: make(map[*node]*Strike),
	}
	defer func() {
		cancel()
		_ = e.chores.Wait()
		record.Recovered = r.load.Now()
	}()
	if err := e.prepare(plan); err != nil {
		return err
	}
	var blows []*blow
	for _, f := range plan.Faults {
		var b *blow
		if b, err = e.inflict(f); b != nil {
			blows = append(blows, b)
		}
		if err != nil {
			break
		}
	}
	if err == nil {
		sleep(ctx, plan.Hold)
	}
	// Nodes come back in the order of their faults, so some start while others still suffer.
	for _, b := range blows {
		err = errors.Join(err, b.heal())
	}
	if err != nil {
		return err
	}
	record.Healed = r.load.Now()
	if err := e.recover(); err != nil {
		return err
	}
	if err := e.replaceDamagedDisks(); err != nil {
		return err
	}
	return e.noteLostMajorities(blows)
}

// prepare copies the disks that an old-disk fault may go back to.
func (e *episode) prepare(plan Episode) error {
	if !slices.ContainsFunc(plan.Faults, func(f Fault) bool { return f.Kind.Name == "old-disk" }) {
		return nil
	}
	for _, n := range e.members() {
		s, err := n.Snapshot()
		if err != nil {
			return err
		}
		// The first copy stays, and grows ever older.
		e.forget(n, 1)
		e.snapshots[n] = append(e.snapshots[n], s)
	}
	sleep(e.ctx, 300*time.Millisecond)
	return nil
}

func (e *episode) inflict(f Fault) (*blow, error) {
	sleep(e.ctx, f.After)
	if len(e.record.Strikes) == 0 {
		var err error
		if e.views, err = e.cluster.Views(e.ctx); err != nil {
			return nil, err
		}
	}
	b := &blow{episode: e, Fault: f, random: rand.New(rand.NewPCG(f.Seed, 0)), strike: &Strike{Fault: f, From: e.load.Now()}}
	switch f.Kind.reach {
	case minority:
		// A node that is emptied while it is being removed would join again under its old name.
		free := slices.DeleteFunc(b.aim(f.Aim), func(n *node) bool { return e.taken[n] > 0 || f.Kind.badDisk && n == e.leaver })
		b.victims = free[:min(f.Count, len(free))]
	case clientsOf:
		b.victims = b.aim(f.Aim)[:f.Count]
	case majority:
		b.victims = b.majority()
	case everyone:
		b.victims = e.members()
	}
	for _, n := range b.victims {
		e.taken[n] += when(f.Kind.reach == minority || f.Kind.reach == majority, 1)
		b.strike.Victims = append(b.strike.Victims, n.Name)
	}
	e.record.Strikes = append(e.record.Strikes, b.strike)
	err := f.Kind.strike(b)
	b.strike.inForce = e.load.Now()
	e.logf("%7.2fs  %s", b.strike.From.Seconds(), b.strike)
	return b, err
}

// aim returns all the members, the best targets first.
func (b *blow) aim(at Aim) []*node {
	score := make(map[string]int)
	switch {
	case at == AtLeader:
		for _, v := range b.views.Ensembles {
			score[v.Leader]++
		}
	case at == AtRoot:
		for _, name := range b.views.Root().Members() {
			score[name] = 1
		}
		score[b.views.Root().Leader] = 2
	case at == AtMover && b.mover != nil:
		score[b.mover.Name] = 1
	}
	nodes := b.shuffled(b.members())
	slices.SortStableFunc(nodes, func(x, y *node) int { return score[y.Name] - score[x.Name] })
	return nodes
}

func (b *blow) majority() []*node {
	view := b.views.Ensembles[b.random.IntN(len(b.views.Ensembles))]
	if b.Aim == AtRoot {
		view = b.views.Root()
	}
	peers := slices.DeleteFunc(b.shuffled(b.members()), func(n *node) bool {
		return n.Name == view.Leader || !slices.Contains(view.Members(), n.Name)
	})
	if leader := b.cluster.Node(view.Leader); leader != nil && b.Aim != AtAnyone {
		peers = slices.Insert(peers, 0, leader)
	}
	return peers[:min(len(peers), len(view.Members())/2+1)]
}

func (b *blow) shuffled(nodes []*node) []*node {
	b.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (b *blow) note(format string, args ...any) {
	b.strike.Notes = append(b.strike.Notes, fmt.Sprintf(format, args...))
}

func (b *blow) onHeal(f func() error) { b.heals = append(b.heals, f) }

// meanwhile runs a chore that must succeed before the episode is over.
func (b *blow) meanwhile(chore func(context.Context) error) {
	b.chores.Go(func() error { return chore(b.ctx) })
}

// doom says that the victims may die of this fault, and are to be started again after it.
func (b *blow) doom() {
	b.deadly = true
	for _, n := range b.victims {
		b.doomed[n] = true
	}
}

// toggle switches a fault on in some nodes, and off again when the blow heals.
func (b *blow) toggle(nodes []*node, set func(n *node, s *fault.State, on bool)) error {
	apply := func(on bool) (err error) {
		var waits []func(context.Context) error
		for _, n := range nodes {
			if wait := b.switchOf(n).Change(func(s *fault.State) { set(n, s, on) }); !n.Frozen() {
				waits = append(waits, wait)
			}
		}
		for _, wait := range waits {
			err = errors.Join(err, wait(b.ctx))
		}
		return err
	}
	b.onHeal(func() error { return apply(false) })
	return apply(true)
}

func (b *blow) heal() (err error) {
	b.strike.To = b.load.Now()
	for _, heal := range b.heals {
		err = errors.Join(err, heal())
	}
	if b.deadly {
		// Another fault may keep a node from starting. It is tried again when all have healed.
		ctx, cancel := context.WithTimeout(b.ctx, time.Second)
		defer cancel()
		_ = devcluster.StartAll(ctx, b.victims...)
	}
	return err
}

// recover returns when the cluster is as good as new.
func (e *episode) recover() error {
	ctx, stop := context.WithCancel(e.ctx)
	defer stop()
	healthy := make(chan error, 1)
	go func() { healthy <- e.awaitHealth(ctx) }()
	// A node that met a failing disk just before it healed may die only now.
	for {
		if err := e.revive(); err != nil {
			return err
		}
		select {
		case err := <-healthy:
			return err
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (e *episode) revive() error {
	for _, n := range e.members() {
		switch {
		case n.Running():
		case n == e.leaver:
			// Once it is removed it refuses to run, but until then its peers may be needed.
			if e.doomed[n] {
				e.doomed[n] = false
				_ = n.Start(e.ctx)
			}
		case !e.doomed[n]:
			return fmt.Errorf("%s exited by itself:\n%s", n, n.LogTail(10))
		default:
			if err := e.start(n); err != nil {
				return err
			}
		}
	}
	return nil
}

// start does as a node says if it refuses a disk that has been damaged.
func (e *episode) start(n *node) error {
	const refusalStatus = 78
	err := n.Start(e.ctx)
	exit, _ := errors.AsType[*exec.ExitError](err)
	strike := e.damaged[n]
	if strike == nil || exit == nil || exit.ExitCode() != refusalStatus || !strings.Contains(err.Error(), "To repair the node from its peers") {
		return err
	}
	strike.Notes = append(strike.Notes, n.Name+" refused its disk")
	delete(e.damaged, n)
	if err := e.wipe(n); err != nil {
		return err
	}
	return n.Start(e.ctx)
}

// replaceDamagedDisks leaves no damage for a node to find in a later episode, in which it could
// be one bad disk too many.
func (e *episode) replaceDamagedDisks() error {
	if len(e.damaged) == 0 {
		return nil
	}
	for n := range e.damaged {
		n.Kill()
		if err := e.wipe(n); err != nil {
			return err
		}
	}
	clear(e.damaged)
	return e.recover()
}

func (e *episode) awaitHealth(ctx context.Context) error {
	if err := e.chores.Wait(); err != nil {
		return err
	}
	if err := e.cluster.WaitHealthy(ctx); err != nil {
		return err
	}
	if e.leaver != nil {
		e.retire(e.leaver)
	}
	if err := e.cluster.WaitAgreed(ctx); err != nil {
		return err
	}
	if err := e.awaitGateways(ctx); err != nil {
		return err
	}
	return e.cluster.WaitHealthy(ctx)
}

// noteLostMajorities records when, and for which keys, nothing may have been answered. That is
// known for ensembles whose view has not changed, until another fault may have undone the first.
func (e *episode) noteLostMajorities(blows []*blow) error {
	after, err := e.cluster.Views(e.ctx)
	if err != nil {
		return err
	}
	before := e.views
	for i, b := range blows {
		if !b.Kind.silences {
			continue
		}
		outage := history.Outage{From: b.strike.inForce, To: blows[0].strike.To, Lease: e.cfg.Lease}
		for _, later := range blows[i+1:] {
			if k := later.Kind; k.reach == majority || k.reach == everyone || k.family == "network" && b.Kind.family == "network" {
				outage.To = min(outage.To, later.strike.From)
			}
		}
		silent := slices.DeleteFunc(slices.Clone(b.strike.Victims), func(name string) bool { return e.taken[e.cluster.Node(name)] > 1 })
		outage.Covers = func(key string) bool {
			view := before.OfKey(key)
			left := slices.DeleteFunc(view.Members(), func(name string) bool { return slices.Contains(silent, name) })
			return view.Version == after.OfKey(key).Version && 2*len(left) <= len(view.Members())
		}
		e.outages = append(e.outages, outage)
	}
	return nil
}

// wipe empties a node's disk. Its copies go too: they belong to an identity that has ended.
func (r *run) wipe(n *node) error {
	r.forget(n, 0)
	return n.Wipe()
}

func (r *run) forget(n *node, keep int) {
	copies := r.snapshots[n]
	keep = min(keep, len(copies))
	for _, s := range copies[keep:] {
		_ = os.RemoveAll(string(s))
	}
	r.snapshots[n] = copies[:keep]
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
