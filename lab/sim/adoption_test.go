package sim

import (
	"testing"
	"time"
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
