package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestOKToStopCountsOnlyOnSoundPeers(t *testing.T) {
	type reports = map[quorum.NodeID]*report
	old := quorum.List{1, 2, 3, 4, 5}
	for name, test := range map[string]struct {
		nodes, zones string
		change       func(reports)
		record       *meta.Ensemble
		want         string
	}{
		"two of five":            {nodes: "n1 n2 n2"},
		"a zone":                 {zones: "b"},
		"three of five":          {nodes: "n1 n2 n3", want: "2 of 2 ensembles"},
		"a zone and a node":      {nodes: "n5", zones: "a", want: "no majority"},
		"most clocks":            {nodes: "n1", zones: "d", want: "time of day"},
		"one that is down":       {nodes: "n1 n5", change: func(r reports) { delete(r, 5) }},
		"beside one down":        {zones: "a", change: func(r reports) { delete(r, 5) }, want: "count on n5,"},
		"beside one behind":      {zones: "a", change: func(r reports) { r[1].Leads[1].Behind = quorum.List{4} }, want: "1 of 2 ensembles"},
		"beside one stopping":    {zones: "a", change: func(r reports) { r[4].Leaving = true }, want: "count on n4,"},
		"beside one stalled":     {zones: "a", change: func(r reports) { r[4].DiskStalled = true }, want: "count on n4,"},
		"beside one arriving":    {zones: "a", change: func(r reports) { r[4].Arriving = "n1 cannot dial it" }, want: "count on n4,"},
		"beside one set aside":   {zones: "a", change: func(r reports) { r[4].Aside = "slow" }, want: "count on n4,"},
		"by another's word":      {zones: "a", change: func(r reports) { r[3].AsideNeighbours = quorum.List{4} }, want: "count on n4,"},
		"the one set aside":      {nodes: "n1 n4", change: func(r reports) { r[4].Aside = "slow" }},
		"beside one full":        {zones: "a", change: func(r reports) { r[4].Full = true }, want: "count on n4,"},
		"all full":               {zones: "a", change: func(r reports) { makeFull(r, 1, 2, 3, 4, 5) }},
		"most still full":        {nodes: "n3", change: func(r reports) { makeFull(r, 3, 4, 5) }},
		"one of three with room": {nodes: "n3", change: func(r reports) { makeFull(r, 4, 5) }, want: "count on n4, n5,"},
		"full, and one behind":   {zones: "a", change: func(r reports) { makeFull(r, 3, 4, 5); r[1].Leads[1].Behind = quorum.List{4} }, want: "count on n4,"},
		"full, one exhausted":    {zones: "a", change: func(r reports) { makeFull(r, 3, 4, 5); r[4].Exhausted = true }, want: "count on n4,"},
		"during an outage":       {nodes: "n9", change: func(r reports) { r[1].Leads = r[1].Leads[1:] }, want: "even now"},
		"under a later view":     {nodes: "n1", change: func(r reports) { r[1].Leads[0].View++ }, want: "older metadata"},
		"under an earlier view":  {nodes: "n1", change: func(r reports) { r[1].Leads[0].View-- }, want: "changing their members"},
		"most of a new list":     {nodes: "n1 n2 n6", record: &meta.Ensemble{View: quorum.View{Version: 2, Old: old, New: quorum.List{1, 2, 3, 4, 6}}}, want: "1 of 2 ensembles"},
		"most of a later list":   {nodes: "n1 n6 n7", record: &meta.Ensemble{View: quorum.View{Version: 2, Old: old}, Target: quorum.List{1, 2, 3, 6, 7}}, want: "changing their members"},
		"a mistyped node":        {nodes: "n1 m2", want: `no node is named "m2"`},
		"a mistyped zone":        {zones: "A", want: `no node is in zone "A"`},
		"nothing":                {want: "name the nodes"},
	} {
		state, r := layOut("aabbcdddd", 5)
		if test.change != nil {
			test.change(r)
		}
		if test.record != nil {
			test.record.Revision = 1
			state, _ = state.Merge(meta.Delta{Records: []meta.Record{test.record}})
		}
		verdict, err := assess(state, r).judgeStop(StopRequest{strings.Fields(test.nodes), strings.Fields(test.zones)})
		if ok := err == nil && len(verdict.Objections) == 0; ok != (test.want == "") || !strings.Contains(fmt.Sprint(verdict.Objections, err), test.want) {
			t.Errorf("%s: %+v, %v", name, verdict, err)
		}
	}
}

func makeFull(r map[quorum.NodeID]*report, ids ...quorum.NodeID) {
	for _, id := range ids {
		r[id].Full = true
	}
}
