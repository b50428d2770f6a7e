package core

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

type ticketOpening struct{}

func (ticketOpening) Run(tx *kv.Txn) {
	tx.HomeOf(kv.Attempt{Request: 7}).Open([]byte("request"), false)
}

func TestAHomeThatIsInUseAnswersOnlySomeOfAFloodOfQuestions(t *testing.T) {
	const questions = 6000
	for _, inUse := range []bool{false, true} {
		f := newBenchFleet(t, 1)
		home := f.nodes[slices.IndexFunc(f.nodes, func(n *benchNode) bool { return n.peer(0).Leads() })]
		if inUse {
			home.LaneOf(0).Submit(Submission{Request: &kv.Request{Op: ticketOpening{}, Finish: func(kv.Outcome, quorum.NodeID) {}}})
		}
		from, before := home.cfg.Self%benchNodes+1, home.peer(0).Mark.Seq
		ask := participant.Message{Kind: participant.Ask, From: from}
		f.slowness = 20 * time.Microsecond
		must(t, home.receive(from, slices.Repeat(ask.Append([]byte{tagSettle}), questions)))
		if answered := int(home.peer(0).Mark.Seq - before); inUse && (answered < 100 || answered > questions/2) || !inUse && answered != questions {
			t.Errorf("a home that is in use (%t) has answered %d of %d questions", inUse, answered, questions)
		}
	}
}

func TestAPauseDuringOneAnswerDoesNotKeepAHomeFromTheNext(t *testing.T) {
	f := newBenchFleet(t, 1)
	home := f.nodes[slices.IndexFunc(f.nodes, func(n *benchNode) bool { return n.peer(0).Leads() })]
	home.LaneOf(0).Submit(Submission{Request: &kv.Request{Op: ticketOpening{}, Finish: func(kv.Outcome, quorum.NodeID) {}}})
	from, before := home.cfg.Self%benchNodes+1, home.peer(0).Mark.Seq
	ask := participant.Message{Kind: participant.Ask, From: from}
	for _, f.slowness = range []time.Duration{30 * time.Millisecond, 0} {
		must(t, home.receive(from, ask.Append([]byte{tagSettle})))
	}
	if answered := home.peer(0).Mark.Seq - before; answered != 2 {
		t.Errorf("it has answered %d of 2 questions", answered)
	}
}
