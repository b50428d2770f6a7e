package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestANodeArrivesOnceDialledAndCaughtUp(t *testing.T) {
	state, _ := layOut("aabbc", 5)
	judges, undialled := quorum.List{2, 3, 4, 5}, welcome{Undialled: "no such host"}
	for name, test := range map[string]struct {
		said         map[quorum.NodeID]welcome
		first, later string
	}{
		"all are content":   {nil, "<nil>", "<nil>"},
		"one cannot dial":   {map[quorum.NodeID]welcome{3: undialled}, "n3: no such host", "<nil>"},
		"most cannot dial":  {map[quorum.NodeID]welcome{2: undialled, 3: undialled, 4: undialled}, "3 of 4", "3 of 4"},
		"one finds it late": {map[quorum.NodeID]welcome{5: {Behind: 7}}, "7 of its peers", "7 of its peers"},
	} {
		r, now := reception{said: test.said}, time.Now()
		first, later := r.verdict(state, judges, now), r.verdict(state, judges, now.Add(cachesExpire))
		if !strings.Contains(fmt.Sprint(first), test.first) || !strings.Contains(fmt.Sprint(later), test.later) {
			t.Errorf("%s: %v, and later %v", name, first, later)
		}
	}
}

func TestAfterAFullRestartANodeIsReadyOnlyByItsLeadersWord(t *testing.T) {
	state, _ := layOut("abc", 3)
	judges, peers := quorum.List{2, 3}, []ensemble.Status{{View: state.Ensemble(0).View}}
	r := reception{said: map[quorum.NodeID]welcome{2: {}, 3: {}}, inStep: map[quorum.EnsembleID]bool{}}
	check := func(when string, arrived, ready bool, ask ...quorum.NodeID) {
		t.Helper()
		inDoubt := r.inDoubt(1, peers)
		verdict, doubts, asked := r.verdict(state, judges, time.Now()), r.doubts(inDoubt), r.toAsk(judges, inDoubt)
		if (verdict == nil) != arrived || (doubts == nil) != ready || !slices.Equal(asked, ask) {
			t.Errorf("%s: %v; %v; it asks %v", when, verdict, doubts, asked)
		}
	}
	check("nobody leads", true, false)
	peers[0].Leading = true
	check("it leads", true, true)
	peers[0].Leading, peers[0].Leader.Node = false, 3
	check("a judge that was content leads", true, false, 3)
	r.hear(3, welcome{Behind: 1})
	check("it is behind", false, false, 3)
	r.mostSince = r.mostSince.Add(-cachesExpire)
	r.hear(3, welcome{Undialled: "no such host", unasked: true})
	check("the leader is out of reach, and has not checked it", true, false, 3)
	peers[0].Proven = true
	check("the leader has long been out of reach", true, true, 3)
	r.hear(3, welcome{InStep: []quorum.EnsembleID{0}})
	check("it has caught up", true, true)
}

func TestAnArrivingNodeAsksAllNeighboursThatItHears(t *testing.T) {
	state, _ := layOut("abc", 3)
	peers := []ensemble.Status{{View: state.Ensemble(0).View}}
	for name, test := range map[string]struct {
		status core.Status
		judges int
		waits  bool
	}{
		"one may yet be heard": {core.Status{Peers: peers, Heard: quorum.List{2}}, 1, true},
		"one is down":          {core.Status{Peers: peers, Heard: quorum.List{2}, Silent: quorum.List{3}}, 1, false},
		"it is cut off":        {core.Status{Peers: peers, Silent: quorum.List{2, 3}}, 0, true},
		"the others are lost":  {core.Status{Peers: peers, Lost: quorum.List{2, 3}}, 0, false},
		"it has no peers":      {core.Status{}, 2, false},
	} {
		if judges, err := judgesOf(1, state, test.status); len(judges) != test.judges || (err != nil) != test.waits {
			t.Errorf("%s: %v, %v", name, judges, err)
		}
	}
}

func TestAClusterIsNotHealthyWhileANodeArrives(t *testing.T) {
	state, reports := layOut("aabbc", 5)
	reports[2].Arriving = "n1 cannot dial it"
	if s := assess(state, reports); !s.Available || s.Healthy || fmt.Sprint(s.Nodes[1].Warnings) != "[not ready: n1 cannot dial it]" {
		t.Errorf("healthy %v, %v", s.Healthy, s.Nodes[1].Warnings)
	}
}
