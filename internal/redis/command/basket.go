package command

import (
	"bytes"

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

// NeedsItsLeader reports whether the command is a cheap step that cannot be answered as a read, although it writes nothing.
func (s *Spec) NeedsItsLeader() bool {
	return s.Name == basket.OpenCommand || s.Name == basket.KeepCommand || s.Name == basket.CloseCommand
}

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

// decode reads a step's message, which must be for the slot of its key.
func decode[M any](args Args, read func(*codec.Reader) M, slotOf func(*M) int) (M, *wire.Error) {
	r := codec.NewReader(args[2])
	m := read(&r)
	if r.Finish() != nil || slotOf(&m) != slot.Of(args[1]) {
		return m, errStep
	}
	return m, nil
}

func writeRuling(out *wire.Output, ruling basket.Ruling) {
	var room [64]byte
	out.Bulk(ruling.Append(room[:0]))
}

func open(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	o, err := decode(args, basket.ReadOpening, func(o *basket.Opening) int { return o.Home })
	if err != nil {
		return err
	}
	var vote basket.Vote
	checks := len(args) > 3
	// This comes first, since the open passes every lock.
	if checks && basket.WithClauses(args[3:], func(clauses []basket.Clause) { vote = participant.Check(tx, o.Ballot(), clauses) }) != nil {
		return errStep
	}
	var room [128]byte
	ruling := basket.Ruling{Standing: basket.Deferred} // A loser has no use for a ticket that locks nothing.
	if vote.Applied() || o.Keep > 0 || !o.Late {
		ruling = participant.Open(tx, args[1], &o)
	}
	if tx.ClosedBy() != nil && (ruling.Supersedes() || tx.Blocked()) { // A resend gets its saved reply, or waits for the mark of that, and has no use for the check.
		vote = basket.Vote{}
		tx.ForgetClosure()
	}
	if reply := ruling.Append(room[:0]); checks {
		out.Bulk(vote.Append(reply))
	} else {
		out.Bulk(reply)
	}
	return nil
}

func decide(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	d, err := decode(args, basket.ReadDecision, func(d *basket.Decision) int { return d.Home })
	if err != nil {
		return err
	}
	err = errStep
	basket.WithClauses(args[3:], func(late []basket.Clause) {
		if len(late) == len(d.Late.Numbers) {
			err = nil
			writeRuling(out, participant.Decide(tx, args[1], &d, late...))
		}
	})
	return err
}

func atHome(step func(*kv.Txn, basket.Attempt)) execFunc {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		a, err := decode(args, basket.ReadAttempt, func(a *basket.Attempt) int { return a.Home })
		if err == nil {
			step(tx, a)
			out.Text("")
		}
		return err
	}
}

func readPart(args Args) (basket.Part, *wire.Error) {
	return decode(args, basket.ReadPart, func(p *basket.Part) int { return p.Slot })
}

func renew(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	p, err := readPart(args)
	if err == nil {
		out.Bulk(codec.AppendBool(nil, participant.Renew(tx, p)))
	}
	return err
}

func ofPart(step func(*kv.Txn, basket.Part)) execFunc {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		p, err := readPart(args)
		if err == nil {
			step(tx, p)
			out.Text("")
		}
		return err
	}
}

func position(tx *kv.Txn, _ Args, out *wire.Output) *wire.Error {
	out.Bulk(codec.AppendUint(nil, participant.Position(tx)))
	return nil
}

func inSlot(step func(*kv.Txn, basket.Ballot, []basket.Clause) basket.Vote) execFunc {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		p, err := decode(args, basket.ReadBallot, func(b *basket.Ballot) int { return b.Slot })
		if hasReply := p.Saving.Keep > 0; hasReply && !bytes.Equal(args[1], p.RequestKey) || !hasReply && len(args) == 3 {
			return errStep
		}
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

func readSettlement(r *codec.Reader) basket.Settlement { return basket.ReadSettlement(r, r.More) }

func apply(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	s, err := decode(args, readSettlement, func(s *basket.Settlement) int { return s.Slot })
	if err == nil {
		marks.PartsOf(tx).CheckKey(s.Name(), args[1])
		applies, left := !participant.MayHaveLostItsHome(tx, s.Attempt), 0
		if applies {
			left = participant.ApplyPart(tx, s)
		}
		out.Bulk(codec.AppendUint(codec.AppendBool(nil, applies), left))
	}
	return err
}

func release(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	p, err := readPart(args)
	if err == nil {
		marks.PartsOf(tx).CheckKey(p.Name(), args[1])
		if !participant.MayHaveLostItsHome(tx, p.Attempt) {
			participant.ReleasePart(tx, p)
		}
		out.Text("")
	}
	return err
}
