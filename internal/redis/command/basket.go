package command

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file has CAS.DO within a slot, and the steps by which a basket.Coordinator takes one across slots.

var errStep = wire.Errorf(wire.Err, "the step is malformed; this command is only for the Go client and gateways of the nodes' release")

func casDo(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	r, err := basket.Parse(args)
	if err != nil {
		return errorOf(err)
	}
	writeResult(out, participant.Do(tx, r))
	return nil
}

func writeResult(out *wire.Output, result basket.Result) {
	if result.Error != "" {
		out.Error(wire.Refusal(result.Error))
	} else {
		writeNumbers(out, result.Numbers()...)
	}
}

func writeNumbers(out *wire.Output, numbers ...int64) {
	out.Array(len(numbers))
	for _, n := range numbers {
		out.Int(n)
	}
}

// MaySpan reports whether a gateway serves the command even if its keys are in several slots.
func (s *Spec) MaySpan() bool { return s.Keys.more == inRequest || basket.SeveralNamed(s.Name) != 0 }

// IsStep reports whether the command is a coordinator's. Each of those must be a write of its own.
func (s *Spec) IsStep() bool { return s.IsInternal() && s.Keys.Last == 1 }

// Estimate stands in for a step that writes, to find what that would cost without running it. A prepare pays for copying
// the values that it marks. Settling them copies no more.
type Estimate Call

// IsNeeded reports whether the step may copy a stored value.
func (e *Estimate) IsNeeded() (needed bool) {
	if e.Spec.Keys.more == inPart {
		basket.WithClauses(e.Args[3:], func(clauses []basket.Clause) { needed = !basket.NeedAbsence(clauses) })
	}
	return needed
}

// Exec implements Body, but writes no reply.
func (e *Estimate) Exec(tx *kv.Txn, _ *wire.Output) *wire.Error {
	for _, key := range (*Call)(e).parsedKeys() {
		stored, _ := tx.Get(key)
		tx.Forgo(len(stored.Value))
	}
	return nil
}

type execFunc = func(*kv.Txn, Args, *wire.Output) *wire.Error

func atHome(step func(*kv.Txn, []byte, *basket.Decision) basket.Ruling) execFunc {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		r := codec.NewReader(args[2])
		d := basket.ReadDecision(&r)
		if r.Finish() != nil || d.Home != slot.Of(args[1]) {
			return errStep
		}
		var room [64]byte
		ruling := step(tx, args[1], &d)
		out.Bulk(ruling.Append(room[:0]))
		return nil
	}
}

func readPart(args Args) (basket.Part, *wire.Error) {
	r := codec.NewReader(args[2])
	p := basket.ReadPart(&r)
	if r.Finish() != nil || p.Slot != slot.Of(args[1]) {
		return p, errStep
	}
	return p, nil
}

func inSlot(step func(*kv.Txn, basket.Part, []basket.Clause) basket.Vote) execFunc {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		p, err := readPart(args)
		if err == nil {
			var room [64]byte
			var vote basket.Vote
			p.Room = min(p.Room, basket.MaxRoom)
			if basket.WithClauses(args[3:], func(clauses []basket.Clause) { vote = step(tx, p, clauses) }) != nil {
				return errStep
			}
			if !vote.Busy && !tx.Spend(vote.FoundBytes()) {
				tx.Discard()
				return ErrWork
			}
			out.Bulk(vote.Append(room[:0]))
		}
		return err
	}
}

func settle(committed bool) execFunc {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		p, err := readPart(args)
		if err == nil {
			marks.PartsOf(tx).CheckKey(p.Name(), args[1])
			participant.Settle(tx, p, committed)
			out.Text("")
		}
		return err
	}
}

func place(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	p, err := readPart(args)
	if err == nil {
		marks.PartsOf(tx).CheckKey(p.Name(), args[1])
		placing := participant.Place(tx, p)
		out.Bulk(placing.Append(nil))
	}
	return err
}
