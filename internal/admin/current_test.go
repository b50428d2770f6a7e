package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

type reportsByNode = map[quorum.NodeID]*report

// signsOfLag are the ways in which reports can show that the metadata of layOut is old.
var signsOfLag = map[string]func(reportsByNode){
	"a node has a later revision":   func(r reportsByNode) { r[3].Revision++ },
	"so has one that has restarted": func(r reportsByNode) { r[3].Revision, r[3].Confirmed = 1, false },
	"a leader has a later view":     func(r reportsByNode) { r[1].Leads[0].View++ },
	"a follower has a later view": func(r reportsByNode) {
		r[3].Ahead = [][]byte{meta.AppendRecord(nil, &meta.Ensemble{View: quorum.View{Version: 4, Old: quorum.List{3, 6, 7}}}, 0)}
	},
}

// leavesGiven lists what is allowed for n6, which is lost but running, and n7, which is silent. The metadata gives them no peers.
func leavesGiven(change func(reportsByNode)) (given []string) {
	state, reports := layOut("aabbccc", 5, 7)
	reports[1].Lost = quorum.List{6}
	change(reports)
	a := assess(state, reports)
	verdict, stopErr := a.judgeStop(StopRequest{Nodes: []string{"n6"}})
	_, lossErr := a.judgeLoss(lostRequest{Nodes: []string{"n7"}})
	c, outdated := a.current()
	for leave, ok := range map[string]bool{
		"stop":     stopErr == nil && len(verdict.Objections) == 0,
		"give up":  lossErr == nil,
		"oust":     outdated == nil && c.mayOust(state.Node(7)) == nil,
		"empty":    a.overview(nil).Returned.Next != "",
		"healthy":  a.Healthy,
		"survives": a.Survives != nil,
	} {
		if ok {
			given = append(given, leave)
		}
	}
	return given
}

func TestNoLeaveIsGivenOnMetadataThatMayBeOld(t *testing.T) {
	if given := leavesGiven(func(reportsByNode) {}); len(given) != 6 {
		t.Errorf("current metadata gives only %q", given)
	}
	for sign, change := range signsOfLag {
		if given := leavesGiven(change); len(given) > 0 {
			t.Errorf("%s, and yet: %q", sign, given)
		}
	}
	if given := leavesGiven(func(r reportsByNode) { r[1].Leads = nil; delete(r, 2); delete(r, 3); delete(r, 4) }); len(given) > 0 {
		t.Errorf("most peers are silent, and yet: %q", given)
	}
}

func TestANodeThatIsBehindPassesOnEvenALossThatIsSure(t *testing.T) {
	state, reports := layOut("aabbccc", 5, 7)
	reports[3].Revision++
	if _, err := assess(state, reports).judgeLoss(lostRequest{Nodes: []string{"n7"}, Sure: true}); err == nil || rpc.Refused(err) {
		t.Errorf("the answer is %v", err)
	}
}

func TestWithoutARootANodeIsOustedOnlyIfNoDataDependsOnIt(t *testing.T) {
	for emptyDisks, allowed := range map[quorum.NodeID]bool{0: true, 1: true, 2: false} {
		state, reports := layOut("aabbc", 5, 5)
		reports[1].Leads = nil
		for id := range emptyDisks {
			reports[id+1].Unsettled = []unsettled{{Empty: true}}
		}
		c, err := assess(state, reports).current()
		if err == nil {
			err = c.mayOust(state.Node(5))
		}
		if (err == nil) != allowed {
			t.Errorf("beside %d empty disks: %v", emptyDisks, err)
		}
	}
}

func TestANodeThatIsBehindSendsTheOperatorToAWorkingOne(t *testing.T) {
	for _, c := range []struct{ ahead, confirmed, stalled bool }{{true, true, false}, {true, false, false}, {true, true, true}, {false, true, false}} {
		state, reports := stage(func(s scene) { s.reports[2].Confirmed, s.reports[2].DiskStalled = c.confirmed, c.stalled })
		state.Node(2).ClientAddr = "n2:7379"
		if c.ahead {
			reports[2].Revision = state.Revision + 1
		}
		if at := assess(state, reports).betterInformed(); (at.Host == "n2") != (c.ahead && !c.stalled) {
			t.Errorf("%+v: the operator is sent to %v", c, at)
		}
	}
}

func TestDisksThatMayBeOldAreNoWitnesses(t *testing.T) {
	restart := func(r reportsByNode, ids ...quorum.NodeID) {
		r[1].Leads = nil
		for _, id := range ids {
			r[id].Confirmed, r[id].Unsettled = false, []unsettled{{ID: quorum.Root, Unproven: true}, {Unproven: true}}
		}
	}
	for name, c := range map[string]struct {
		change func(reportsByNode)
		given  bool
	}{
		"three peers are proven":   {func(r reportsByNode) { restart(r, 4); delete(r, 5) }, true},
		"all five have restarted":  {func(r reportsByNode) { restart(r, 1, 2, 3, 4, 5) }, true},
		"two of them on old disks": {func(r reportsByNode) { restart(r, 1, 2, 3, 4, 5); r[1].OldDisk, r[2].OldDisk = true, true }, true},
		"three have restarted":     {func(r reportsByNode) { restart(r, 1, 2, 3); delete(r, 4); delete(r, 5) }, false},
		"four have restarted":      {func(r reportsByNode) { restart(r, 1, 2, 3, 4); delete(r, 5) }, false},
		"one of three has":         {func(r reportsByNode) { restart(r, 3); delete(r, 4); delete(r, 5) }, false},
		"three of five disks are old": {func(r reportsByNode) {
			restart(r, 1, 2, 3, 4, 5)
			r[1].OldDisk, r[2].OldDisk, r[3].OldDisk = true, true, true
		}, false},
	} {
		given := leavesGiven(c.change)
		for _, leave := range []string{"give up", "oust", "empty"} {
			if slices.Contains(given, leave) != c.given {
				t.Errorf("%s, and the leaves are %q", name, given)
			}
		}
	}
}

func TestANodeThatIsDownIsNotOustedWhileDataDependsOnIt(t *testing.T) {
	state, reports := stage(func(s scene) { s.silence(1); s.unsettle(unsettled{Unproven: true}, 3, 4) })
	state.Node(1).Down = true
	if c, err := assess(state, reports).current(); err != nil || c.mayOust(state.Node(1)) == nil {
		t.Errorf("it is ousted, or the root does not vouch for the metadata: %v", err)
	}
}

func TestOldDisksCountAsLostOnesUnlessTheirPeersHaveBeenProvenSince(t *testing.T) {
	for renewed, want := range map[bool]Reason{false: DataLost, true: Electing} {
		o := assessAfter(func(s scene) {
			s.reports[1].Leads = nil
			s.unsettle(unsettled{Unproven: true}, 1, 2, 3, 4)
			s.unsettle(unsettled{Unproven: true, Renewed: renewed}, 5)
			s.reports[3].OldDisk, s.reports[4].OldDisk, s.reports[5].OldDisk = true, true, true
		}).Unavailable[0]
		if o.Reason != want || strings.Contains(o.Remedy, "--accept-data-loss") == renewed {
			t.Errorf("%s. %s", o.Why, o.Remedy)
		}
	}
}
