package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// ruins is what nodes 4 to 6 know, after the root has been lost with nodes 1 to 3.
func ruins(recorded, held quorum.View) (*meta.State, map[quorum.NodeID]*report) {
	records := []meta.Record{
		&meta.Cluster{ID: 1, Ensembles: 1, Peers: 5, Lease: DefaultLease, Version: 1, Required: 1},
		&meta.Ensemble{ID: quorum.Root, View: quorum.View{Version: 2, Old: quorum.List{1, 2, 3, 4, 5}}},
		&meta.Users{All: []meta.User{{Name: "shop", Role: "write", Issued: 1, Passwords: []meta.Password{{Number: 1}}}}},
	}
	if recorded.Version != 0 {
		records = append(records, &meta.Ensemble{View: recorded})
	}
	reports := map[quorum.NodeID]*report{}
	for id := quorum.NodeID(1); id <= 6; id++ {
		if records = append(records, &meta.Node{ID: id, Name: fmt.Sprint("n", uint64(id)), Versions: compat.Standing{Range: compat.Release}}); id > 3 {
			reports[id] = &report{ID: id, Lost: quorum.List{1, 2, 3}}
		}
	}
	if held.Version != 0 {
		reports[6].Ahead = [][]byte{meta.AppendRecord(nil, &meta.Ensemble{View: held}, 0)}
	}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	return state, reports
}

func atRisk(state *meta.State, reports map[quorum.NodeID]*report) (ids []quorum.EnsembleID) {
	for _, o := range assess(state, reports).Unavailable {
		if o.Reason == DataLost {
			ids = append(ids, o.Ensembles...)
		}
	}
	return ids
}

func TestWhatMayHaveGoneOnWithoutTheSurvivorsIsListedAndClosed(t *testing.T) {
	founding := quorum.View{Version: 1, New: quorum.List{1, 2, 4, 5, 6}}
	stable := founding.Finish()
	learning := stable.AddLearners(quorum.List{1, 2, 3, 4, 5})
	joint := learning.Begin(learning.New)
	for name, c := range map[string]struct {
		recorded, held quorum.View
		lost           bool
	}{
		"stable":                         {recorded: stable},
		"learning":                       {recorded: learning},
		"joint":                          {recorded: joint, lost: true},
		"joint, as only a peer knows":    {recorded: stable, held: joint, lost: true},
		"called off, as only one knows":  {recorded: joint, held: joint.Abort()},
		"joint, with an unknown node":    {recorded: stable, held: stable.Begin(quorum.List{1, 2, 4, 5, 9}), lost: true},
		"joint, with most of both lists": {recorded: stable.Begin(quorum.List{1, 3, 4, 5, 6})},
		"founding":                       {recorded: founding, lost: true},
		"never heard of":                 {lost: true},
		"known only to a peer":           {held: stable},
	} {
		state, reports := ruins(c.recorded, c.held)
		halfway, _ := state.Merge(root.Refounding{Members: quorum.List{4, 5}}.Begin(state, quorum.List{1, 2, 3}, 100))
		for _, s := range []*meta.State{state, halfway} {
			if ids := atRisk(s, reports); slices.Contains(ids, 0) != c.lost || !slices.Contains(ids, quorum.Root) {
				t.Errorf("%s: in era %d, status lists %v", name, s.Era(), ids)
			}
		}
		census := root.Census{Era: halfway.Era(), Survivors: quorum.List{4, 5, 6}, Held: heldIn(reports)}
		records, err := census.AcceptLoss(nil, 200)(halfway)
		if (err != nil) != c.lost {
			t.Errorf("%s: giving up nothing: %v", name, err)
		}
		if c.lost {
			records, err = census.AcceptLoss([]quorum.EnsembleID{0}, 200)(halfway)
		}
		after, _ := halfway.Merge(meta.Delta{Records: records})
		if e := after.Ensemble(0); err != nil || after.AwaitsCensus() || e.Closed != c.lost || (after.Name() != state.Name()) != c.lost {
			t.Errorf("%s: it ends as %+v, under the name %v: %v", name, e, after.Name(), err)
		}
	}
}

func TestANewRootKeepsPasswordsOnlyOnTheOperatorsWord(t *testing.T) {
	state, _ := ruins(quorum.View{}, quorum.View{})
	for keep, want := range map[bool]int{false: 0, true: 1} {
		after, _ := state.Merge(root.Refounding{Members: quorum.List{4}, KeepPasswords: keep}.Begin(state, nil, 100))
		if user := after.Users.All[0]; len(user.Passwords) != want || user.Role != "write" {
			t.Errorf("keep=%t: %+v", keep, user)
		}
	}
}

func TestALostNodeThatRunsMustHearOfARevocation(t *testing.T) {
	lost := &meta.Node{ID: 1, State: meta.Lost}
	for name, c := range map[string]struct {
		report report
		named  bool
	}{
		"silent":          {report{ID: 2}, false},
		"heard by others": {report{ID: 2, Heard: quorum.List{1}}, true},
		"behind":          {report{ID: 1, Revision: 4}, true},
		"up to date":      {report{ID: 1, Revision: 5}, false},
	} {
		if got := mayLack(lost, 5, map[quorum.NodeID]*report{c.report.ID: &c.report}); got != c.named {
			t.Errorf("%s: named=%t", name, got)
		}
	}
}

func TestNodesCanBeDeclaredLostAlthoughAViewHasOutlivedItsGossip(t *testing.T) {
	stable := quorum.View{Version: 2, Old: quorum.List{1, 2, 4, 5, 6}}
	a := assess(ruins(stable, stable.Begin(quorum.List{1, 2, 3, 4, 5})))
	if _, err := a.judgeLoss(lostRequest{Nodes: []string{"n1"}}); err == nil {
		t.Error("it needs no confirmation")
	}
	if owners, err := a.judgeLoss(lostRequest{Nodes: []string{"n1"}, Sure: true}); len(owners) != 1 {
		t.Errorf("it is refused: %v", err)
	}
}

// Release 0.3.0 added a thousand to the root's version each time, and left the other records at their revisions.
func TestARootThatAnEarlierReleaseFoundedAgainBeginsNoEra(t *testing.T) {
	before, _ := ruins(quorum.View{Version: 2, Old: quorum.List{4, 5, 6}}, quorum.View{})
	for _, times := range []quorum.Version{1, 2, 2000} {
		const generation = 1_800_000_000
		at := meta.FirstRevision(generation)
		view := quorum.View{Version: 2 + 1001*times, Old: quorum.List{4}, Generation: generation}
		after, _ := before.Merge(meta.Delta{To: at, Records: []meta.Record{&meta.Ensemble{Revision: at, ID: quorum.Root, View: view}}})
		if after.AwaitsCensus() || after.Excludes(4) || len(after.Since(0).Records) != len(before.Since(0).Records) {
			t.Errorf("after %d times, it is taken for era %d", times, after.Era())
		}
	}
}

func TestACensusWaitsForANodeThatTheNewRootHasJustAdmitted(t *testing.T) {
	state, reports := ruins(quorum.View{}, quorum.View{})
	state, _ = state.Merge(root.Refounding{Members: quorum.List{4, 5}}.Begin(state, quorum.List{1, 2, 3}, 100))
	state, _ = state.Merge(meta.Delta{Records: []meta.Record{&meta.Node{Revision: state.Revision + 1, ID: 7, Name: "n1"}}})
	for _, r := range reports {
		r.Revision = state.Revision
	}
	if _, err := assess(state, reports).survivors(state.Revision); err == nil || rpc.Refused(err) {
		t.Errorf("the census ends with: %v", err)
	}
}
