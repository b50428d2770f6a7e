package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// linkAll has all the nodes that answer hear each other.
func linkAll(reports reportsByNode) {
	for _, r := range reports {
		for id := range reports {
			r.Heard = append(r.Heard, id)
		}
	}
}

func cutBetween(reports reportsByNode, these, those quorum.List) {
	for _, sides := range [][2]quorum.List{{these, those}, {those, these}} {
		for _, id := range sides[0] {
			reports[id].Heard, reports[id].Silent = reports[id].Heard.Without(sides[1]...), sides[1]
		}
	}
}

// n1 leads everything, and hears everybody.
func TestThoseWhoRemainMustHearEachOther(t *testing.T) {
	for name, c := range map[string]struct {
		these, those quorum.List
		survives     int
		vital        string
		mayStop      []string
	}{
		"no cut":                {nil, nil, 2, "", []string{"n1", "n2", "n1 n3"}},
		"one link":              {quorum.List{2}, quorum.List{4}, 2, "", []string{"n1", "n2", "n1 n3"}},
		"one node from two":     {quorum.List{2}, quorum.List{4, 5}, 1, "", []string{"n1", "n2"}},
		"the leader is the hub": {quorum.List{2, 3}, quorum.List{4, 5}, 0, "a", []string{"n2"}},
	} {
		state, reports := layOut("abbcc", 5)
		cutBetween(reports, c.these, c.those)
		a, vital := assess(state, reports), ""
		for _, zone := range a.Survives.Vital {
			vital += zone.Zone
		}
		if a.Survives.Nodes != c.survives || vital != c.vital || a.Healthy != (c.these == nil) {
			t.Errorf("%s: healthy %v, and it survives %+v", name, a.Healthy, a.Survives)
		}
		if warned := strings.Contains(fmt.Sprint(a.Nodes[1].Warnings), "cannot hear n4"); warned != (c.these != nil) {
			t.Errorf("%s: n2 has the warnings %q", name, a.Nodes[1].Warnings)
		}
		for _, nodes := range []string{"n1", "n2", "n1 n3"} {
			verdict, err := a.judgeStop(StopRequest{Nodes: strings.Fields(nodes)})
			if err != nil || (len(verdict.Objections) == 0) != slices.Contains(c.mayStop, nodes) {
				t.Errorf("%s: to stop %s: %+v, %v", name, nodes, verdict, err)
			}
		}
	}
}

func TestAPlannedListMustNotBeCutInTwo(t *testing.T) {
	state, reports := layOut("aabbcdddd", 5)
	cutBetween(reports, quorum.List{2, 3}, quorum.List{6, 7})
	state, _ = state.Merge(meta.Delta{Records: []meta.Record{&meta.Ensemble{Revision: 1, View: state.Ensemble(0).View, Target: quorum.List{1, 2, 3, 6, 7}}}})
	if verdict, err := assess(state, reports).judgeStop(StopRequest{Nodes: []string{"n1"}}); err != nil || len(verdict.Objections) == 0 {
		t.Errorf("%+v, %v", verdict, err)
	}
}

func TestANodeThatHangsByOneNeighbourIsNotReadyWhileTheOthersRun(t *testing.T) {
	for name, c := range map[string]struct {
		silent  quorum.List
		running bool
		ready   bool
	}{
		"two are dead":    {quorum.List{4, 5}, false, true},
		"one is cut off":  {quorum.List{5}, true, true},
		"two are cut off": {quorum.List{4, 5}, true, false},
	} {
		dead := c.silent
		if c.running {
			dead = nil
		}
		state, reports := layOut("aabbc", 5, dead...)
		status := core.Status{Peers: []ensemble.Status{{View: state.Ensemble(0).View}}, Heard: quorum.List{1, 3, 4, 5}.Without(c.silent...), Silent: c.silent}
		if err := checkLinks(2, status, func(id quorum.NodeID) *report { return reports[id] }); (err == nil) != c.ready {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANodeIsInDoubtWhereverItVotes(t *testing.T) {
	stable := quorum.View{Version: 2, Old: quorum.List{1, 2, 3}}
	for name, c := range map[string]struct {
		view    quorum.View
		inDoubt int
	}{
		"it is only learning":         {stable.AddLearners(quorum.List{2, 3, 4}), 0},
		"it is in a joint's new list": {stable.Begin(quorum.List{2, 3, 4}), 1},
	} {
		if found := new(reception).inDoubt(4, []ensemble.Status{{View: c.view}}); len(found) != c.inDoubt {
			t.Errorf("%s, and %d peers are in doubt", name, len(found))
		}
	}
}

// Node 1 hears a bare majority of three ensembles. Only one of its six neighbours hears any of the others, or might.
func TestReadinessAsksEveryNeighbourThatCouldKnowOfACut(t *testing.T) {
	var status core.Status
	for _, n := range []quorum.NodeID{2, 6, 10} {
		status.Peers = append(status.Peers, ensemble.Status{View: quorum.View{Old: quorum.List{1, n, n + 1, n + 2, n + 3}}})
		status.Heard, status.Silent = append(status.Heard, n, n+1), append(status.Silent, n+2, n+3)
	}
	for _, hub := range status.Heard {
		for _, answer := range []*report{{Heard: quorum.List{1, hub + 2}}, nil} {
			err := checkLinks(1, status, func(id quorum.NodeID) *report {
				if id == hub {
					return answer
				}
				return &report{Heard: quorum.List{1}}
			})
			if err == nil {
				t.Errorf("the node is ready, whatever node %d hears; that has answered: %v", hub, answer != nil)
			}
		}
	}
}

// The root takes the steps of a move in any order, and may take one between the verdict and the stop.
func TestOKToStopWeighsTheListsOnTheWayToATarget(t *testing.T) {
	for name, c := range map[string]struct {
		target, these, those quorum.List
		nodes                string
		ok                   bool
	}{
		"three of a list between":   {target: quorum.List{1, 6, 7, 8, 9}, nodes: "n4 n5 n6"},
		"never more than two":       {target: quorum.List{1, 6, 7, 8, 9}, nodes: "n5 n6", ok: true},
		"one step":                  {target: quorum.List{1, 2, 3, 4, 6}, nodes: "n4 n5 n6", ok: true},
		"half of a list that grows": {target: quorum.List{1, 2, 3, 4, 5, 6, 7}, nodes: "n4 n5 n6"},
		"a cut in a list between":   {target: quorum.List{1, 6, 7, 8, 9}, nodes: "n1", these: quorum.List{2, 3}, those: quorum.List{6, 7}},
	} {
		state, reports := layOut("aabbcdddd", 5)
		cutBetween(reports, c.these, c.those)
		state, _ = state.Merge(meta.Delta{Records: []meta.Record{&meta.Ensemble{Revision: 1, View: state.Ensemble(0).View, Target: c.target}}})
		if verdict, err := assess(state, reports).judgeStop(StopRequest{Nodes: strings.Fields(c.nodes)}); err != nil || (len(verdict.Objections) == 0) != c.ok {
			t.Errorf("%s: %+v, %v", name, verdict, err)
		}
	}
}
