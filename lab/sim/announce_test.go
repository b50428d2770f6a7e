package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/announce"
)

// forwarding is one slot that two nodes take turns to lead, with requests that reach the leader directly or through a third.
type forwarding struct {
	random *rand.Rand
	now    mono.Time
	boards [2]announce.Board
	// The leader is the node epoch%2.
	epoch uint64
	// steps are those that may happen next, in any order.
	steps []func()
	// newestServed is when the youngest request was sent that has been answered.
	newestServed mono.Time
	applied      int
	err          error
}

type forwardedWrite struct {
	user string
	// hungUp is zero while the client waits.
	sent, hungUp mono.Time
}

func (f *forwarding) then(step func())        { f.steps = append(f.steps, step) }
func (f *forwarding) leader() *announce.Board { return &f.boards[f.epoch%2] }

func (f *forwarding) step() {
	f.now = f.now.Add(time.Duration(1 + f.random.IntN(int(200*time.Microsecond))))
	if len(f.steps) > 0 {
		i := f.random.IntN(len(f.steps))
		next := f.steps[i]
		f.steps = slices.Delete(f.steps, i, i+1)
		next()
	}
}

func (f *forwarding) read(user string, sent mono.Time) {
	board := f.leader()
	if f.random.IntN(50) == 0 {
		board.Survey(0, 1)
	} else if board.AnyIn(0) && board.Pass(announce.Request{User: user}, f.now) != nil {
		return
	}
	f.then(func() {
		if board == f.leader() {
			f.newestServed = max(f.newestServed, sent)
		}
	})
}

func (f *forwarding) announce(w *forwardedWrite, patience time.Duration) {
	board := f.leader()
	token := announce.Token{Number: board.Issue(0, w.user, patience, f.now), Epoch: f.epoch}
	again := func() { f.announce(w, min(max(2*patience, 5*time.Millisecond), time.Second)) }
	f.then(func() {
		if w.hungUp == 0 {
			f.then(func() { f.deliver(w, board, token, again) })
		}
	})
}

func (f *forwarding) deliver(w *forwardedWrite, board *announce.Board, token announce.Token, again func()) {
	putOff := board.AnyIn(0) && board.Pass(announce.Request{User: w.user, Own: token.Number}, f.now) != nil
	f.then(func() {
		defer board.Land(token, f.now)
		if putOff || board != f.leader() || !board.Stands(token, f.epoch) {
			f.then(again)
			return
		}
		if w.hungUp != 0 && f.newestServed > w.hungUp {
			f.err = errors.New("a write has applied after a request that followed its client's hang-up")
		}
		f.newestServed = max(f.newestServed, w.sent)
		f.applied++
	})
}

func TestNoForwardedWriteAppliesBehindItsHangUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		f := &forwarding{random: rand.New(rand.NewPCG(seed, 0))}
		readEvery := 2 << f.random.IntN(8)
		for range 3000 {
			f.step()
			user, now := []string{"ann", "bob"}[f.random.IntN(2)], f.now
			switch {
			case f.random.IntN(60) == 0:
				f.epoch++
			case len(f.steps) > 8:
			case f.random.IntN(readEvery) == 0:
				f.then(func() { f.read(user, now) })
			case f.random.IntN(4) == 0:
				w := &forwardedWrite{user: user, sent: now}
				if f.then(func() { f.announce(w, 0) }); f.random.IntN(2) == 0 {
					f.then(func() { f.then(func() { w.hungUp = f.now }) })
				}
			}
		}
		if f.err != nil || f.applied == 0 {
			t.Fatalf("seed %d, after %d writes: %v", seed, f.applied, f.err)
		}
	}
}

func TestAForwardedWriteGetsIntoASlotThatIsAlwaysBeingRead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		f := &forwarding{random: rand.New(rand.NewPCG(seed, 0))}
		for range 5 {
			f.then(func() { f.announce(&forwardedWrite{user: "ann"}, 0) })
		}
		for ; f.applied < 5; f.step() {
			if f.leader().Pass(announce.Request{User: "bob"}, f.now); f.now > mono.Time(time.Second) {
				t.Fatalf("seed %d: only %d of 5 writes have applied in a second", seed, f.applied)
			}
		}
	}
}

// Eve asks for the longest truce in every slot, all the time, and sends no write.
func TestOneUsersTrucesTakeLittleFromOthers(t *testing.T) {
	t.Parallel()
	const slots, lasts = 50, 20 * time.Second
	var board announce.Board
	var lost time.Duration
	for now := mono.Time(0); now < mono.Time(lasts); now = now.Add(time.Millisecond) {
		for at := range slots {
			board.Issue(at, "eve", time.Hour, now)
			if board.Pass(announce.Request{Slot: at, User: "bob"}, now) != nil {
				lost += time.Millisecond
			}
		}
	}
	if lost > lasts/8 {
		t.Errorf("in %v, the slots together were closed to Bob for %v", lasts, lost)
	}
}
