package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// holdBack has the root's leader decide a command while a handover is holding its writes back.
func (s *story) holdBack(cmd root.Command, done func(error)) (leader, heir *node, mend func()) {
	s.settle()
	s.pass(20 * s.lease)
	leader = s.leader(quorum.Root)
	heir = s.nodes[int(leader.id)%len(s.nodes)]
	held := s.drop(all(ofRoot, from(heir)))
	s.order(func(st *meta.State) ([]meta.Record, error) {
		e := *st.Ensemble(quorum.Root)
		e.Preferred = heir.id
		return []meta.Record{&e}, nil
	})
	s.pass(5 * time.Millisecond)
	leader.submit(cmd, done)
	s.pass(12 * time.Millisecond)
	return leader, heir, func() { s.mend(held) }
}

func ofRoot(_ *packet, m *ensemble.Message) bool { return isOf(m, quorum.Root) }

func TestAHeldBackDecisionIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		answered := false
		s.holdBack(root.SetHealAfter(time.Hour), func(err error) { answered = err == nil })
		s.require(s.latest.Cluster.HealAfter != time.Hour, "the decision was not held back")
		s.require(!answered, "a command is acknowledged before it is committed")
	})
}

func TestAHeldBackDecisionEndsWithItsTerm(t *testing.T) {
	t.Parallel()
	for name, c := range map[string][2]root.Command{
		"setting": {root.SetHealAfter(time.Hour), root.SetHealAfter(2 * time.Hour)},
		"view":    {moveTo(0, quorum.List{1, 2}), moveTo(0, quorum.List{2, 3})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, calm(3, 3), func(s *story) {
				old, heir, mend := s.holdBack(c[0], func(error) {})
				old.pause(260 * time.Millisecond)
				cut := s.drop(all(to(old), func(p *packet, m *ensemble.Message) bool { return from(heir)(p, m) || !heartbeats(p, m) }))
				mend()
				s.await("the heir leads", func() bool { return heir.serves(quorum.Root) })
				s.pass(10 * time.Millisecond)
				decided := false
				heir.submit(c[1], func(err error) { decided = err == nil })
				s.await("the heir has decided", func() bool { return decided })
				heir.crash()
				s.await("the old leader wakes", old.awake)
				s.pass(145 * time.Millisecond)
				s.mend(cut)
				s.never(15, "one version has two lists", func() bool { return s.view().New.Same(quorum.List{1, 2}) })
				s.require(s.latest.Cluster.HealAfter != time.Hour, "a stale decision undid an acknowledged one")
			})
		})
	}
}

// The root's leader waits for its write's outcome, but a timeout is an outcome too.
func TestADecisionThatTimesOutIsNotTakenForCommitted(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		leader, answered := s.leader(quorum.Root), false
		// Every peer loses them, or the leader would give way to one that does not.
		lost := s.drop(ofRoot)
		leader.submit(root.SetHealAfter(time.Hour), func(err error) { answered = err == nil })
		s.never(20, "a decision gets out that only the root's leader has", func() bool { return answered || s.latest.Cluster.HealAfter != 0 })
		s.require(leader.serves(quorum.Root), "the story needs a leader that keeps its lease")
		s.mend(lost)
		s.await("the command is acknowledged", func() bool { return answered })
		s.recoverAndAudit()
	})
}
