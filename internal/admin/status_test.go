package admin

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// scene is a cluster of five nodes and one ensemble. At first n1 leads it, and all is well.
type scene struct {
	ensemble *meta.Ensemble
	reports  map[quorum.NodeID]*report
}

func (s scene) silence(ids ...quorum.NodeID) {
	for _, id := range ids {
		delete(s.reports, id)
	}
}

func (s scene) unsettle(u unsettled, ids ...quorum.NodeID) {
	for _, id := range ids {
		s.reports[id].Unsettled = []unsettled{u}
	}
}

func assessAfter(change func(scene)) *Status { return assess(stage(change)).Status }

func stage(change func(scene)) (*meta.State, map[quorum.NodeID]*report) {
	view := quorum.View{Version: 2, Old: quorum.List{1, 2, 3, 4, 5}}
	s := scene{&meta.Ensemble{View: view}, map[quorum.NodeID]*report{}}
	records := []meta.Record{
		&meta.Cluster{ID: 1, Ensembles: 1, Peers: 5, Lease: time.Second, Version: 1, Required: 1},
		&meta.Ensemble{ID: quorum.Root, View: quorum.View{Version: 2, Old: quorum.List{2}}}, s.ensemble,
	}
	for _, id := range view.Old {
		records = append(records, &meta.Node{ID: id, Name: fmt.Sprint("n", uint64(id))})
		s.reports[id] = &report{ID: id, Versions: compat.Standing{Range: compat.Range{Oldest: 1, Newest: 1}, Stamp: 1}, Confirmed: true, Clock: wallclock.Status{Known: true}}
	}
	s.reports[1].Leads = []lead{{ID: 0, Epoch: 1, View: 2}}
	s.reports[2].Leads = []lead{{ID: quorum.Root, Epoch: 1, View: 2}}
	change(s)
	linkAll(s.reports)
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	return state, s.reports
}

func TestHealthyMeansCaughtUpAndSettled(t *testing.T) {
	if s := assessAfter(func(scene) {}); !s.Healthy || s.RootLeader != "n2" || s.Nodes[0].Leads != 1 {
		t.Fatalf("%+v", s)
	}
	for name, change := range map[string]func(scene){
		"a follower has died, unnoticed": func(s scene) { s.silence(5) },
		"a follower is behind":           func(s scene) { s.reports[1].Leads[0].Behind = quorum.List{5} },
		"a follower has just restarted":  func(s scene) { s.unsettle(unsettled{Unproven: true}, 5) },
		"a disk is known to be old":      func(s scene) { s.reports[5].OldDisk = true },
		"a node is not confirmed":        func(s scene) { s.reports[5].Confirmed = false },
		"a node is lost":                 func(s scene) { s.reports[3].Lost = quorum.List{5} },
		"the view is joint":              func(s scene) { s.ensemble.View.New = quorum.List{1, 2, 3} },
		"a move is queued":               func(s scene) { s.ensemble.Target = quorum.List{1, 2, 3} },
		"the leader has a later view":    func(s scene) { s.reports[1].Leads[0].View++ },
	} {
		if s := assessAfter(change); !s.Available || s.Healthy {
			t.Errorf("%s: available %v, healthy %v", name, s.Available, s.Healthy)
		}
	}
}

func TestStatusSaysWhenHealingIsHeldBack(t *testing.T) {
	state, reports := stage(func(scene) {})
	state.Cluster.HealAfter = time.Minute
	for i, n := range state.Nodes()[2:] {
		n.Down = true
		if held := assess(state, reports).HealingHeldBack; held != (i == 2) {
			t.Errorf("with %d nodes down, it is held back: %v", i+1, held)
		}
	}
}

func TestANodeThatIsSetAsideIsNamed(t *testing.T) {
	s := assessAfter(func(s scene) { s.reports[5].Aside = "it could not commit" })
	if !s.Available || s.Healthy || !slices.Contains(s.Nodes[4].Warnings, "SET ASIDE: it could not commit") {
		t.Errorf("available %v, healthy %v, warnings %q", s.Available, s.Healthy, s.Nodes[4].Warnings)
	}
	s = assessAfter(func(s scene) {
		s.silence(5)
		s.reports[1].AsideNeighbours = quorum.List{5}
	})
	if len(s.Nodes[4].Warnings) != 1 {
		t.Errorf("a node that only its neighbours can hear has the warnings %q", s.Nodes[4].Warnings)
	}
}

func TestOutagesNameWhoIsAwaited(t *testing.T) {
	for _, c := range []struct {
		change func(scene)
		reason Reason
		nodes  []string
	}{
		{func(s scene) { s.silence(1) }, Electing, nil},
		{func(s scene) { s.silence(1, 4, 5) }, NoMajority, []string{"n1", "n4", "n5"}},
		{func(s scene) { s.silence(1); s.unsettle(unsettled{Unproven: true}, 2, 3) }, Restarted, []string{"n1"}},
		{func(s scene) { s.silence(1); s.unsettle(unsettled{WaitingFor: quorum.List{1, 3, 4}}, 2) }, CutOff, []string{"n3", "n4"}},
		{func(s scene) { s.silence(1, 4, 5); s.reports[2].Lost = quorum.List{1, 4} }, NoMajority, []string{"n5"}},
		{func(s scene) { s.silence(1, 4, 5); s.reports[2].Lost = quorum.List{1, 4, 5} }, DataLost, []string{"n1", "n4", "n5"}},
		{func(s scene) { s.silence(1); s.unsettle(unsettled{Empty: true}, 3, 4, 5) }, DataLost, []string{"n3", "n4", "n5"}},
		{func(s scene) {
			s.silence(1)
			s.unsettle(unsettled{Empty: true}, 3, 4, 5)
			s.ensemble.View = quorum.View{New: s.ensemble.View.Old}.FinishEarly()
		}, Restarted, []string{"n1"}},
		{func(s scene) { s.silence(5); s.ensemble.View = quorum.View{Version: 1, New: s.ensemble.View.Old} }, Creating, []string{"n5"}},
	} {
		s := assessAfter(c.change)
		if s.Available || s.Healthy || len(s.Unavailable) != 1 {
			t.Fatalf("want one outage for %s, got %+v", c.reason, s)
		}
		if o := s.Unavailable[0]; o.Reason != c.reason || !slices.Equal(o.WaitingFor, c.nodes) {
			t.Errorf("want %s for %v, got %+v", c.reason, c.nodes, o)
		}
	}
}

func TestAnOutageBesideAFullPeerAsksForRoom(t *testing.T) {
	s := assessAfter(func(s scene) { s.silence(1); s.reports[2].Full = true })
	if remedy := s.Unavailable[0].Remedy; !strings.Contains(remedy, "free some disk") {
		t.Errorf("the advice is %q", remedy)
	}
}

func TestAnEnsembleIsFullWhenNoMajorityHasRoom(t *testing.T) {
	for fullNodes, want := range map[quorum.NodeID]int{2: 0, 3: 1} {
		s := assessAfter(func(s scene) {
			for id := range fullNodes {
				s.reports[id+1].Full = true
			}
		})
		if s.Ensembles.Full != want {
			t.Errorf("with %d full nodes, %d ensembles are full", fullNodes, s.Ensembles.Full)
		}
	}
}

func TestALostNodeIsEmptiedOnlyWhenItsEnsemblesCanSpareIt(t *testing.T) {
	returned := func(change func(scene)) *assessment {
		return assess(stage(func(s scene) {
			s.reports[1].Lost = quorum.List{3, 4, 5}
			change(s)
		}))
	}
	a := returned(func(scene) {})
	if a.Returned.Next != "n3" || len(a.Returned.Nodes) != 3 {
		t.Errorf("with every peer caught up: %+v", a.Returned)
	}
	a.withholdViews()
	if a.Returned.Next != "" {
		t.Errorf("a node is named on the strength of unconfirmed views: %+v", a.Returned)
	}
	for name, change := range map[string]func(scene){
		"the last one is still stopped": func(s scene) { s.silence(3) },
		"its replacement is copying":    func(s scene) { s.ensemble.View.New = quorum.List{1, 2, 4} },
		"a move is queued":              func(s scene) { s.ensemble.Target = quorum.List{1, 2, 4} },
		"a peer is behind":              func(s scene) { s.reports[1].Leads[0].Behind = quorum.List{2} },
		"nobody leads":                  func(s scene) { s.reports[1].Leads = nil },
		"the leader has a later view":   func(s scene) { s.reports[1].Leads[0].View++ },
		"it is half of the peers":       func(s scene) { s.ensemble.View.Old = quorum.List{1, 3}; s.silence(4, 5) },
	} {
		if r := returned(change).Returned; r.Next != "" {
			t.Errorf("%s, but %s is to be emptied", name, r.Next)
		}
	}
}

func TestAHandoverBetweenTwoAnswersIsNoOutage(t *testing.T) {
	s := assessAfter(func(s scene) {
		earlier := map[quorum.NodeID]*report{1: {Leads: s.reports[1].Leads}}
		s.reports[1].Leads = nil
		combine(earlier, s.reports)
	})
	if !s.Available {
		t.Errorf("%+v", s.Unavailable[0])
	}
}

// A new root that has not heard of a loss may grow onto that node, and be stuck again.
func TestTheRootIsNotRefoundedUntilEverySurvivorKnowsWhoIsLost(t *testing.T) {
	refounders := func(told ...quorum.NodeID) (quorum.List, error) {
		return assess(stage(func(s scene) {
			s.silence(2, 5)
			for _, id := range told {
				s.reports[id].Lost = quorum.List{2, 5}
			}
		})).refounders()
	}
	if members, err := refounders(3, 4); err == nil {
		t.Errorf("the root is refounded on %v, which has not been told", members)
	}
	if members, err := refounders(1, 3, 4); err != nil || !members.Same(quorum.List{1}) {
		t.Errorf("once all have been told: %v, %v", members, err)
	}
}

func TestANodeOnProbationIsNamedButHealthy(t *testing.T) {
	s := assessAfter(func(s scene) {
		s.reports[5].Aside = "it seems well again"
		s.reports[5].Probation = true
	})
	if !s.Healthy || len(s.Nodes[4].Warnings) != 1 {
		t.Errorf("healthy %v, warnings %q", s.Healthy, s.Nodes[4].Warnings)
	}
}

func TestNoOutageWaitsForALearner(t *testing.T) {
	for _, silent := range []quorum.List{nil, {5}} {
		state, reports := stage(func(s scene) {
			s.ensemble.View = s.ensemble.View.AddLearners(quorum.List{2, 3, 4, 5, 6})
			s.reports[1].Leads = nil
			s.unsettle(unsettled{Unproven: true}, 1, 2, 3, 4, 5)
			s.silence(silent...)
		})
		state, _ = state.Merge(meta.Delta{Records: []meta.Record{&meta.Node{ID: 6, Name: "n6"}}})
		if o := assess(state, reports).Unavailable[0]; o.Reason == Resuming || len(o.WaitingFor) != len(silent) {
			t.Errorf("with %d voters silent: %s. %s", len(silent), o.Why, o.Remedy)
		}
	}
}

func TestResumptionIsPromisedOnlyOnceTheWaitIsRunningAndAllAgree(t *testing.T) {
	for _, c := range []struct{ running, allAgree bool }{{true, true}, {true, false}, {false, true}} {
		o := assessAfter(func(s scene) {
			s.reports[1].Leads = nil
			s.silence(5)
			s.unsettle(unsettled{Unproven: true, Resumes: c.running}, 1, 2, 3, 4)
			for id, r := range s.reports {
				r.Resumes = c.allAgree || id != 4
			}
		}).Unavailable[0]
		if promised := o.Reason == Resuming; promised != (c.running && c.allAgree) {
			t.Errorf("%+v: %s. %s", c, o.Why, o.Remedy)
		}
	}
}

func TestANodeHasHeardThatResumingIsOffOnlyIfItShowsThatRevision(t *testing.T) {
	const turnedOff = 100
	state, reports := stage(func(s scene) {
		s.silence(5)
		for _, r := range s.reports {
			r.Revision = turnedOff
		}
		s.reports[4].Revision--
	})
	cluster := *state.Cluster
	cluster.Revision = turnedOff
	cluster.ResumeTurningOff = true
	state, _ = state.Merge(meta.Delta{Records: []meta.Record{&cluster}})
	if s := assess(state, reports); s.ResumeAfter != TurningOff || !slices.Equal(s.ResumeUnheard, []string{"n4", "n5"}) {
		t.Errorf("status says %q, and that %v have not heard", s.ResumeAfter, s.ResumeUnheard)
	}
}

func TestDeclaringANodeLostIsSuggestedOnlyIfThatGivesUpNothing(t *testing.T) {
	restarted := func(s scene) { s.silence(1); s.unsettle(unsettled{Unproven: true}, 2, 3) }
	for name, c := range map[string]struct {
		change    func(scene)
		reason    Reason
		suggested bool
	}{
		"one machine is dark after a power cut": {restarted, Restarted, true},
		"another node hears that one":           {func(s scene) { restarted(s); s.reports[4].Heard = quorum.List{1} }, CutOff, false},
		"most peers are silent":                 {func(s scene) { s.silence(1, 4, 5) }, NoMajority, false},
		"the silent peer is the third disk":     {func(s scene) { s.silence(1); s.unsettle(unsettled{Unproven: true, Empty: true}, 3, 4) }, Restarted, false},
		"a lost node is heard": {func(s scene) {
			s.silence(1, 4, 5)
			s.reports[2].Lost, s.reports[3].Heard = quorum.List{1, 4, 5}, quorum.List{4}
		}, CutOff, false},
		"the silent peer may have the last copy": {func(s scene) {
			s.silence(1)
			s.ensemble.View = quorum.View{Version: 3, New: s.ensemble.View.Old, Generation: 1}
		}, Creating, false},
	} {
		o := assessAfter(c.change).Unavailable[0]
		if o.Reason != c.reason || strings.Contains(o.Remedy, "tutti recover") != c.suggested {
			t.Errorf("%s: %s. %s", name, o.Why, o.Remedy)
		}
	}
}

func TestARootThatLosesAFounderCanBeFoundedOnceMore(t *testing.T) {
	state, reports := stage(func(s scene) {
		s.silence(2, 3, 4, 5)
		s.reports[1].Lost = quorum.List{2, 3, 4, 5}
		s.reports[1].Revision = 1
	})
	founding := &meta.Ensemble{Revision: 1, ID: quorum.Root, View: quorum.View{Version: 1002, New: quorum.List{1, 2}, Generation: 1}}
	state, _ = state.Merge(meta.Delta{To: 1, Records: []meta.Record{founding}})
	a := assess(state, reports)
	if o := a.Unavailable[0]; o.Reason != DataLost {
		t.Errorf("status says: %s. %s", o.Why, o.Remedy)
	}
	if members, err := a.refounders(); err != nil || !members.Same(quorum.List{1}) {
		t.Errorf("the root is founded again on %v: %v", members, err)
	}
}

func TestReportsCarryTheViewsThatAreAheadOfGossip(t *testing.T) {
	view := quorum.View{Version: 1, New: quorum.List{1, 2}}.Finish().Begin(quorum.List{1, 3})
	encoded, _ := json.Marshal(report{Ahead: [][]byte{meta.AppendRecord(nil, &meta.Ensemble{ID: 7, View: view}, 0)}})
	var r report
	if err := json.Unmarshal(encoded, &r); err != nil {
		t.Fatal(err)
	}
	if ahead := heldIn(map[quorum.NodeID]*report{1: &r}); len(ahead) != 1 || !reflect.DeepEqual(ahead[7], view) {
		t.Errorf("%v arrives as %+v", view, ahead)
	}
}

func TestALeaseIsNotServiceWhileStalledDisksLeaveNoMajority(t *testing.T) {
	for _, c := range []struct {
		name                    string
		stalled, silent, behind quorum.List
		incoming                quorum.List
		awaited                 []string
	}{
		{name: "three disks have stalled", stalled: quorum.List{3, 4, 5}, behind: quorum.List{3, 4, 5}, awaited: []string{"n3", "n4", "n5"}},
		{name: "one has, beside two dead nodes", stalled: quorum.List{3}, silent: quorum.List{4, 5}, behind: quorum.List{3, 4, 5}, awaited: []string{"n3", "n4", "n5"}},
		{name: "most of the new list have", stalled: quorum.List{4, 5}, behind: quorum.List{4, 5}, incoming: quorum.List{1, 4, 5}, awaited: []string{"n4", "n5"}},
		{name: "two have", stalled: quorum.List{4, 5}, behind: quorum.List{4, 5}},
		{name: "two have, and only a report is late", stalled: quorum.List{4, 5}, silent: quorum.List{3}, behind: quorum.List{4, 5}},
		{name: "the third has recovered", stalled: quorum.List{3, 4, 5}, behind: quorum.List{4, 5}},
		{name: "none has, and three are catching up", behind: quorum.List{3, 4, 5}},
	} {
		s := assessAfter(func(s scene) {
			for _, id := range c.stalled {
				s.reports[id].DiskStalled = true
			}
			s.silence(c.silent...)
			s.reports[1].Leads[0].Behind = c.behind
			s.ensemble.View.New = c.incoming
		})
		if serves := c.awaited == nil; s.Available != serves || (s.Ensembles.Serving == 1) != serves {
			t.Errorf("%s: available %v, with %d serving", c.name, s.Available, s.Ensembles.Serving)
		}
		for _, o := range s.Unavailable {
			if o.Reason != "stalled" || !slices.Equal(o.WaitingFor, c.awaited) || strings.Contains(o.Remedy, "recover") {
				t.Errorf("%s: %+v", c.name, o)
			}
		}
	}
}
