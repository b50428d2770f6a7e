package sim

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	jobs "github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file has the operators of a show, and checks each of their orders as it applies.

// A mission is one of their commands.
type mission string

const (
	imports mission = "import"
	deletes mission = "delete"
	opens   mission = "open"
	mends   mission = "mend"
)

// operator implements bulk.Cluster. It is a coroutine, which runs only within an event.
type operator struct {
	*show
	mission mission
	again   bool
	// hiredAt is before its first order, and startedAt is when that was answered.
	hiredAt, startedAt time.Duration
	resume             func()
	wait               func() bool
}

var errOperatorDies = errors.New("the operator dies")

// hire now and then adds a second operator to the first.
func (s *show) hire() {
	if w := s.w; s.operators == 0 || s.operators == 1 && w.chance(0.05) {
		s.operate(&operator{mission: pick(w.rand, imports, imports, deletes, deletes, opens), again: w.chance(0.3)}, func(error) {})
	}
}

// await returns how a mission ends, on which its operator insists.
func (s *show) await(e mission) (err error) {
	done := false
	s.operate(&operator{mission: e, again: true}, func(result error) { err, done = result, true })
	s.w.require(s.w.within(4*s.w.patience(), func() bool { return done }), "no recovery: a job on %s never ends", s.prefix)
	return err
}

func (s *show) dismiss() {
	for _, dismiss := range s.dismissals {
		dismiss()
	}
}

func (s *show) operate(o *operator, then func(error)) {
	o.show, o.hiredAt = s, s.w.now
	resume, dismiss := iter.Pull(func(wait func(struct{}) bool) {
		o.wait = func() bool { return wait(struct{}{}) }
		err := o.work()
		s.w.note(nil, fmt.Sprintf("%s ends: %.26v", o.mission, fmt.Sprint(err)))
		if err == nil && s.changer == o && o.mission != mends && o.mission != opens {
			s.finisher = o
		}
		s.operators--
		then(err)
	})
	o.resume, s.dismissals = func() { resume() }, append(s.dismissals, dismiss)
	s.operators++
	o.resume()
}

func (o *operator) work() error {
	w := o.w
	command, err := jobs.Start(o, uint64(len(o.dismissals)))
	if err != nil {
		return err
	}
	o.startedAt, command.Prefix, command.Merge, command.Again = w.now, []byte(o.prefix), true, o.again
	switch o.mission {
	case imports:
		command.File, command.IsExport, command.Items = 1, o.isExport, o.show
		_, _, err = command.Import()
	case deletes:
		_, _, err = command.Delete()
	case opens:
		_, err = command.Open(false)
	case mends:
		_, _, err = command.Mend()
	}
	if errors.Is(err, errOperatorDies) && w.stormy && w.chance(0.3) { // It was only interrupted.
		if opened, _ := command.Abandon(); opened {
			w.reach("job abandoned")
		}
	}
	return err
}

func (o *operator) Ensembles() int { return o.w.ensembles }

func (o *operator) Each(_ jobs.Task, do func(int) error) error {
	for _, ensemble := range o.w.rand.Perm(o.w.ensembles) {
		if err := do(ensemble); err != nil {
			return err
		}
	}
	return nil
}

func (o *operator) Do(order jobs.Order) (answer jobs.Answer, err error) {
	w, pause := o.w, time.Duration(0)
	if w.stormy && w.chance(0.1) {
		late := w.upTo(w.roundTrips(pick[time.Duration](w.rand, 5, 40)))
		o.lastLateAt = max(o.lastLateAt, w.now+late)
		w.after(late, func() { o.send(order, func(jobs.Answer) { w.reach("late order") }) })
	}
	if w.stormy && w.chance(0.02) {
		return answer, errOperatorDies
	} else if w.stormy && w.chance(0.02) {
		pause, o.operators = w.upTo(w.roundTrips(pick[time.Duration](w.rand, 40, 200))), o.operators-1 // Others do not wait for one that is frozen.
		o.lastLateAt = max(o.lastLateAt, w.now+pause)
		w.after(pause, func() { o.operators++ })
	}
	answered := false
	var try func()
	try = func() {
		if answered {
			return
		}
		w.after(w.lease/4+w.roundTrips(2), try)
		o.send(order, func(a jobs.Answer) {
			if !answered && !(w.stormy && w.chance(0.05)) {
				answered, answer = true, a
				o.resume()
			}
		})
	}
	if w.after(pause, try); !o.wait() {
		return answer, errOperatorDies
	}
	if answer.Outdated {
		w.reach(fmt.Sprint("outdated order ", order.Verb))
	}
	return answer, nil
}

// send is one try, at any node that thinks it leads.
func (o *operator) send(order jobs.Order, then func(jobs.Answer)) {
	w, id := o.w, quorum.EnsembleID(order.Ensemble)
	step, err := jobs.NewStep(&order, w.ensembles)
	w.require(err == nil, "%+v is refused: %v", order, err)
	if n := w.anyNode(func(n *node) bool { return n.peer(id) != nil && !n.peer(id).Committed().IsZero() }); n != nil {
		n.runOp(id, opFunc(func(tx *kv.Txn) { step.Run(tx); o.watch(order, tx) }), w.upTo(w.latency), func(outcome kv.Outcome) {
			if outcome == kv.Undecided {
				w.reach("job waits for a basket")
			} else if outcome == kv.Done {
				step.Restarted = w.awaitsOpening(id, step.Generation)
				w.say(n, "order %d of run %d for %s in ensemble %d: %+v", order.Verb, order.Run, o.prefix, id, step.Answer)
				then(step.Answer)
			}
		})
	}
}

func (w *world) awaitsOpening(id quorum.EnsembleID, generation uint32) bool {
	known := w.latest.Ensemble(id)
	return generation != 0 && (known.View.Generation < generation || w.latest.Closed(known))
}

// watch checks that no key is changed while any ensemble lets clients in, nor by a run that is stale or repeated, and
// that none ends which has missed a loss.
func (o *operator) watch(order jobs.Order, tx *kv.Txn) {
	w := o.w
	if order.Verb == jobs.Begin && len(tx.Changes()) > 0 {
		// After a loss, an export that has not been opened must be imported again.
		o.isCalledFor = o.isCalledFor || o.again || order.Stage == kv.ChangingKeys && order.IsExport
	}
	if order.Verb == jobs.Advance && order.Stage == kv.ChangingKeys && len(tx.Changes()) > 0 && o.changer != o {
		if last := o.finisher; last != nil && last == o.changer {
			w.require(o.startedAt >= last.hiredAt, "a stale %s of %s goes on, although a later %s has succeeded", o.mission, o.prefix, last.mission)
			w.require(o.isCalledFor || order.Name() != string(last.mission), "the %s of %s is done twice", last.mission, o.prefix)
		}
		o.changer, o.isCalledFor = o, false
	}
	if order.Verb == jobs.Advance && order.Stage == kv.Finished && len(tx.Changes()) > 0 && o.struckAt != 0 && order.Generation == 0 {
		w.require(slices.Max(o.changedAt) <= o.struckAt, "the %s of %s has worked across a loss, and ends as if there had been none", o.mission, o.prefix)
	}
	if slices.ContainsFunc(tx.Changes(), func(e table.Entry) bool { return !table.IsReserved(e.Key) }) {
		o.changedAt[order.Ensemble] = w.now
		for id, keys := range o.served() {
			held, hasLost := o.closureIn(keys), w.leader(id).peer(id).View.Generation > order.Generation
			w.require(held != nil && held.Stage != kv.Replaying || hasLost, "a job changes keys of %s, which is open in ensemble %d", o.prefix, id)
		}
	}
}
