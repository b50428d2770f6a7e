package core

import (
	"math/bits"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// tally counts the receipts for a lane's writes. Fetching a leader from memory takes far longer than counting, so
// it is handed a write's acknowledgements only twice: when they could commit it, and when all have come.
//
// To the leader that is no different from a network which delays some, so nothing here bears on safety, except that
// a ticket must name the write that it was given to.
type tally struct {
	lane *Lane
	// The lane's books are numbered index, index+lanes and so on, so that a book's number names its lane.
	index, lanes uint64

	// books has the latest, from the lane's first-th on. One that awaits no more receipts is nil, unless it is the last.
	books []*book
	first uint64
	spare []*book
	// signers has those from whom receipts have come. A signerSet has a bit for each.
	signers []ensemble.Signer

	// holding has every book with held tickets, and perhaps others. None is held beyond heldUntil.
	holding   []*book
	heldUntil mono.Time
}

type signerSet = uint32

const (
	mostSigners = 32
	// mostBooks bounds the memory that lost receipts tie up. A follower that is further behind is heard through seals.
	mostBooks      = 1024
	mostSpareBooks = 16
	// longestHeld is far less than a leader waits before it takes a follower for slow.
	longestHeld = 2 * tickGap
)

type book struct {
	// issued counts the tickets. open has those that await receipts, and held those with some that the leader has yet to see.
	issued     int
	open, held uint64
	listed     bool // in tally.holding
	tickets    [bookTickets]ticket
}

type ticket struct {
	ensemble quorum.EnsembleID
	// got is who has acknowledged the write, and passed those of them that its leader knows of.
	got, passed signerSet
	// awaited is how many more may, and lacking how many must before that could commit it.
	awaited, lacking int8
	committed        bool

	view         quorum.Version
	epoch, round uint64
	seq          table.Seq
}

// issue returns the ticket for a write that goes to so many peers, of which at least some are needed to commit it.
func (t *tally) issue(m *ensemble.WriteMessage, peers, needed int) uint64 {
	if len(t.books) == 0 || t.books[len(t.books)-1].issued == bookTickets {
		t.openBook()
	}
	last := len(t.books) - 1
	b := t.books[last]
	i := b.issued
	b.issued, b.open = i+1, b.open|1<<i
	b.tickets[i] = ticket{ensemble: m.Ensemble, awaited: int8(peers), lacking: int8(needed),
		view: m.View, epoch: m.Epoch.Number, round: m.Round, seq: m.Seq}
	return ((t.first+uint64(last))*t.lanes+t.index)*bookTickets + uint64(i)
}

func (t *tally) openBook() {
	var b *book
	if last := len(t.spare) - 1; last >= 0 {
		b, t.spare = t.spare[last], t.spare[:last]
		b.issued = 0
	} else {
		b = new(book)
	}
	t.books = append(t.books, b)
	t.retire(max(len(t.books)-2, 0))
	gone := max(slices.IndexFunc(t.books, func(b *book) bool { return b != nil }), len(t.books)-mostBooks)
	t.books, t.first = slices.Delete(t.books, 0, gone), t.first+uint64(gone)
}

// retire lets go of a book if nothing more can come of it.
func (t *tally) retire(at int) {
	if b := t.books[at]; b.open|b.held == 0 && at < len(t.books)-1 {
		if t.books[at] = nil; len(t.spare) < mostSpareBooks {
			t.spare = append(t.spare, b)
		}
	}
}

// count takes in a receipt.
func (t *tally) count(from quorum.NodeID, r *Receipt) {
	nth := r.Book / t.lanes
	if r.Leader != t.lane.env.Boot || t.book(nth) == nil {
		return
	}
	// That may pass acknowledgements on, and so start writes, which may turn books over.
	signer := t.setOf(ensemble.Signer{Node: from, Generation: r.Generation})
	b := t.book(nth)
	if b == nil {
		return
	}
	// A lane that is not busy has time to spare, and would need a timer for each write.
	due, lone := uint64(0), bits.OnesCount64(r.Tickets) == 1
	for i := range ones(r.Tickets & b.open) {
		w := &b.tickets[i]
		if w.got&signer != 0 {
			continue
		}
		w.got |= signer
		b.held |= 1 << i
		w.lacking--
		if w.awaited--; w.awaited == 0 {
			b.open &^= 1 << i
		}
		if lone || w.awaited == 0 || w.lacking <= 0 && !w.committed {
			due |= 1 << i
		}
	}
	t.pass(b, due)
	if b.held != 0 && !b.listed {
		t.hold(b)
	}
	if t.book(nth) == b {
		t.retire(int(nth - t.first))
	}
}

func (t *tally) book(nth uint64) *book {
	if at := nth - t.first; at < uint64(len(t.books)) {
		return t.books[at]
	}
	return nil
}

func (t *tally) setOf(signer ensemble.Signer) signerSet {
	if i := slices.Index(t.signers, signer); i >= 0 {
		return 1 << i
	}
	if len(t.signers) == mostSigners {
		t.passAll()
		t.signers = t.signers[:0]
		for _, b := range t.books {
			for i := 0; b != nil && i < b.issued; i++ {
				b.tickets[i].got, b.tickets[i].passed = 0, 0
			}
		}
	}
	t.signers = append(t.signers, signer)
	return 1 << (len(t.signers) - 1)
}

func (t *tally) hold(b *book) {
	if len(t.holding) == 0 {
		t.heldUntil = t.lane.env.Now.Add(longestHeld)
	}
	b.listed, t.holding = true, append(t.holding, b)
}

// passAll hands the leaders all that is held. It comes before any other answer, so that answers keep their order.
func (t *tally) passAll() {
	for _, b := range t.holding {
		b.listed = false
		t.pass(b, b.held)
	}
	t.holding, t.heldUntil = slices.Delete(t.holding, 0, len(t.holding)), mono.Never
}

// pass hands the leaders what is held for some tickets of a book.
func (t *tally) pass(b *book, tickets uint64) {
	l := t.lane
	var room [lookahead]*hosted
	for left := b.withoutImplied(tickets); left != 0; {
		peers := room[:0]
		for i := range ones(left) {
			if peers = append(peers, l.core.peer(b.tickets[i].ensemble)); len(peers) == len(room) {
				break
			}
		}
		prefetchForAcks(peers)
		for range peers {
			t.passOne(&b.tickets[bits.TrailingZeros64(left)])
			left &= left - 1
		}
	}
	for i := range ones(tickets) {
		w := &b.tickets[i]
		w.passed, w.committed = w.got, w.seq <= l.core.peer(w.ensemble).Committed().Seq
	}
	b.held &^= tickets
}

func (t *tally) passOne(w *ticket) {
	signers, env := make([]ensemble.Signer, 0, 5), &t.lane.env
	for i := range ones(uint64(w.got &^ w.passed)) {
		signers = append(signers, t.signers[i])
	}
	t.lane.deliverAck(signers, &ensemble.AckMessage{Ensemble: w.ensemble, Proven: true, View: w.view,
		Epoch: quorum.Epoch{Number: w.epoch, Node: env.Self, Boot: env.Boot}, Round: w.round, Seq: w.seq})
}

// withoutImplied leaves out most of those among some tickets whose acknowledgements follow from those of a later one.
func (b *book) withoutImplied(tickets uint64) (rest uint64) {
	var latest [64]uint8 // by a few bits of the ensemble; nothing is later than the first ticket
	for tickets != 0 {
		i := bits.Len64(tickets) - 1
		tickets &^= 1 << i
		w := &b.tickets[i]
		at := &latest[uint(w.ensemble)%uint(len(latest))]
		if later := &b.tickets[*at]; *at == 0 || later.ensemble != w.ensemble || w.got&^later.got != 0 {
			*at, rest = uint8(i), rest|1<<i
		}
	}
	return rest
}
