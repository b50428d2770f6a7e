package admin

import (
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
