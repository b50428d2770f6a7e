package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
)

// The acknowledgement that would complete a majority of the old list is also the first news of the joint view.
// The script asserts nothing of the write, since it is checkDurable that must see a commit by the old list alone.
func TestAnAcknowledgementThatBringsAViewCountsUnderThatView(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 3, func(s *story, cast []*node) {
		a, b, c, d, e := cast[0], cast[1], cast[2], cast[3], cast[4]
		s.drop(all(news, to(a)))
		s.drop(all(messages, between(a, c, d, e)))
		s.order(moveTo(0, ids(a, d, e)))
		s.await("a follower has the joint view", func() bool { return b.peer(0).View.Joint() })
		s.require(!a.peer(0).View.Joint(), "the leader has heard of the joint view too soon")
		b.syncLag = time.Millisecond
		s.start(a, set, 0)
		s.await("the leader has the joint view", func() bool { return a.peer(0).View.Joint() })
	})
}

// Until it has the joint view, the old peer is a quorum by itself. Its own promise is still waiting to be
// handled when a message brings that view, so it wins under one view and ends the step with another.
func TestAPeerThatWinsAndThenAdoptsAJointViewNeedsTheNewList(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 1, func(s *story, cast []*node) {
		a, b := cast[0], cast[1]
		s.drop(all(to(a), not(heartbeats), not(messages)))
		joint := s.hold(all(messages, to(a), func(_ *packet, m *ensemble.Message) bool { return m.View.Joint() }))
		s.order(moveTo(0, ids(b)))
		s.await("the new peer sends the joint view", func() bool { return len(joint.held) > 0 })
		a.crash()
		a.boot()
		s.await("the old peer's promise is on its disk", func() bool { return a.disk.peer(0).promised.Boot == a.bootID })
		s.require(!a.peer(0).Leads() && !a.peer(0).View.Joint(), "the story has missed its moment")
		a.step(func() { s.receive(joint.held[0].with(slices.Clone(joint.held[0].payload))) })
		s.require(a.peer(0).Leads() && a.peer(0).View.Joint(), "the win and the joint view have not come in one step")
		s.never(3, "the winner serves without the new list", func() bool { return a.serves(0) })
	})
}
