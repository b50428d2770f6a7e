package gateway

import (
	"context"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/redis/resp"
)

const (
	// maxBehind is how many bytes of changes a subscriber may have waiting, if it can borrow them.
	maxBehind = 32 << 20
	// snapshotBatch is about how many bytes of snapshots are made at a time.
	snapshotBatch = 64 << 10
	// sendGap is the least time between two packets of changes to one subscriber.
	sendGap = 5 * time.Millisecond
)

// subscription is one caller's place in a mirror. It is under the mirror's lock.
type subscription struct {
	mirror *mirror
	// began is when the caller subscribed. Libraries reconnect and subscribe again without a word, perhaps
	// at another gateway, so the caller may have seen any write from before then. It is therefore given
	// no snapshot that might be older.
	began  time.Time
	borrow func(bytes int) bool
	work   chan struct{}
	// charged pays for its part of the mirror's bytes, and share is the loan for that.
	charged *fair.Account
	part    int
	share   fair.Loan

	// stages is indexed by ensemble, and fresh counts those that are not tooOld.
	stages []stage
	fresh  int
	// due lists those that are owed a snapshot. It is made only when the caller is ready for it.
	due []int32

	// shared is the long snapshot that is being sent, if any. It is charged with the mirrors, for its list of
	// pieces, and for those that the mirror has since let go.
	shared struct {
		ensemble, most int
		loan           fair.Loan
	}

	backlog    backlog // including what is being sent
	greeted    bool
	asOf       time.Time // in the last progress message
	progressAt time.Time
	// over is set when nothing more will be queued, and behind if that is the caller's fault.
	over, behind bool
}

type stage uint8

const (
	// tooOld means that the mirror's copy is missing, or not known to be as new as the subscription.
	tooOld stage = iota
	owedSnapshot
	following
)

func newSubscription(m *mirror, began time.Time, charged *fair.Account, borrow func(int) bool) *subscription {
	return &subscription{mirror: m, began: began, charged: charged, borrow: borrow, work: make(chan struct{}, 1), stages: make([]stage, m.id.cluster.Ensembles())}
}

// payFor makes the subscription's share of its mirror so many bytes, and reports whether it could.
func (s *subscription) payFor(bytes int) bool {
	// Rounding spares the ledger most calls.
	const step = 4 << 10
	size := bytes + subscriptionOverhead + len(s.stages)
	paid := s.mirror.all.memory.Cover(s.charged, &s.share, size/step*step)
	if paid {
		s.part = bytes
	}
	return paid
}

func (s *subscription) wake() { wait.Wake(s.work) }

func (s *subscription) enqueue(message []byte) {
	s.enqueueRun(new(block).add(resp.Message{Head: message}, 0))
}

func (s *subscription) enqueueRun(r run) {
	if s.over {
		return
	}
	if len(s.backlog.runs) == s.backlog.fixed {
		s.wake()
	}
	s.backlog.add(r)
	s.payForBacklog()
}

func (s *subscription) payForBacklog() {
	if s.backlog.lag > maxBehind || !s.borrow(s.backlog.memory()) {
		s.over, s.behind = true, true
		s.backlog.drop(len(s.backlog.runs))
		s.wake()
	}
}

func (s *subscription) greet() {
	if !s.greeted {
		s.greeted = true
		s.enqueue(startMessage(s.mirror.total))
	}
}

func (s *subscription) owe(ensemble int) {
	s.greet()
	if s.stages[ensemble] == tooOld {
		s.fresh++
	}
	s.stages[ensemble] = owedSnapshot
	if s.due = append(s.due, int32(ensemble)); len(s.due) == 1 {
		s.wake()
	}
}

// noteSnapshot follows a new snapshot from the cluster.
func (s *subscription) noteSnapshot(ensemble int) {
	cameFirst := !s.began.After(s.mirror.started)
	switch s.stages[ensemble] {
	case following:
		s.owe(ensemble)
	case tooOld:
		if cameFirst {
			s.owe(ensemble)
		}
	}
}

// noteReplaced follows the mirror's letting go of some items, which a shared snapshot may keep alive.
func (s *subscription) noteReplaced(ensemble, bytes int) {
	if shared := &s.shared; shared.ensemble == ensemble {
		s.mirror.all.memory.Owe(s.charged, &shared.loan, min(int(shared.loan)+bytes, shared.most))
	}
}

func (s *subscription) endSharing() {
	delete(s.mirror.sharing, s)
	s.mirror.all.memory.Cover(s.charged, &s.shared.loan, 0)
}

func (s *subscription) noteProgress(event client.Event) {
	if !s.behind {
		s.backlog.recount()
		s.payForBacklog()
	}
	if s.over {
		return
	}
	s.greet()
	hasAll := s.fresh == event.Ensembles && len(s.due) == 0
	firstComplete := hasAll && s.asOf.IsZero() && !event.AsOf.IsZero()
	if !firstComplete && time.Since(s.progressAt) < progressEvery {
		return
	}
	if hasAll {
		s.asOf = event.AsOf
	}
	s.progressAt = time.Now()
	s.enqueue(progressMessage(s.asOf))
}

func (s *subscription) fail(err error) {
	s.due = nil
	s.enqueue(errorMessage(err))
	s.over = true
	s.wake()
}

// run is as a resp.Subscription.
func (s *subscription) run(ctx context.Context, send func(messages []resp.Message) bool) bool {
	defer s.mirror.remove(s)
	for {
		select {
		case <-s.work:
		case <-ctx.Done():
			return true
		}
		m := s.mirror
		m.mu.Lock()
		if len(s.due) > 0 {
			m.mu.Unlock()
			m.snapshotTurn.Lock()
			m.mu.Lock()
			s.makeSnapshots()
			m.snapshotTurn.Unlock()
		}
		s.backlog.fixed = len(s.backlog.runs)
		over, moreSnapshots := s.over, len(s.due) > 0
		sent := s.sendFixed(send)
		s.endSharing()
		behind := s.behind
		m.mu.Unlock()
		if behind || !sent || over {
			return !behind
		}
		if moreSnapshots {
			s.wake()
		} else {
			wait.For(ctx, sendGap)
		}
	}
}

// sendFixed is called under the mirror's lock, and lets go of that while it sends.
func (s *subscription) sendFixed(send func(messages []resp.Message) bool) bool {
	for s.backlog.fixed > 0 {
		messages, runs := s.backlog.packet()
		s.mirror.mu.Unlock()
		sent := send(messages)
		s.mirror.mu.Lock()
		if !sent || s.behind {
			return false
		}
		s.backlog.drop(runs)
		s.borrow(s.backlog.memory())
	}
	return true
}

func (s *subscription) makeSnapshots() {
	batch := new(block)
	for made := 0; made < snapshotBatch && len(s.due) > 0 && !s.over; {
		ensemble := int(s.due[0])
		s.due = s.due[1:]
		m, e := s.mirror, s.mirror.ensembles[ensemble]
		if e.length > snapshotBatch {
			list := len(e.items) * pieceBytes
			if !m.all.memory.Cover(s.charged, &s.shared.loan, list) {
				s.fail(errMirrorSize)
				return
			}
			s.shared.ensemble, s.shared.most = ensemble, list+e.bytes
			m.sharing[s] = struct{}{}
		}
		message := m.snapshotMessage(ensemble)
		if batch.isFull() {
			batch = new(block)
		}
		s.enqueueRun(batch.add(message, 0))
		s.stages[ensemble] = following
		made += max(len(message.Head), e.length)
	}
}
