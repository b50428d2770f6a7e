package admin

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// fleet is a cluster in which every leader has served so many reads after so many seconds.
// Ensemble e is on the five nodes from e, and is led by the first.
func fleet(nodes, ensembles, seconds int, reads uint64) (*meta.State, map[quorum.NodeID]*report) {
	records, reports := []meta.Record{&meta.Cluster{ID: 1, Ensembles: ensembles, Peers: 5}}, map[quorum.NodeID]*report{}
	for i := range nodes {
		id := quorum.NodeID(i + 1)
		records = append(records, &meta.Node{ID: id, Name: fmt.Sprint("n", i)})
		reports[id] = &report{ID: id, Confirmed: true, Clock: wallclock.Status{Known: true}, At: mono.Time(seconds) * 1e9}
	}
	for id := quorum.Root; int(id) < ensembles; id++ {
		e := &meta.Ensemble{ID: id, View: quorum.View{Version: 2}}
		for peer := range 5 {
			e.View.Old = append(e.View.Old, quorum.NodeID((int(id)+nodes+peer)%nodes+1))
		}
		leader := reports[e.View.Old[0]]
		records, leader.Leads = append(records, e), append(leader.Leads, lead{ID: id, Epoch: 1, View: 2, Reads: reads})
	}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	return state, reports
}

func TestRatesLeaveOutNodesThatRestartedOrWereSilent(t *testing.T) {
	state, before := fleet(5, 3, 10, 1000)
	_, after := fleet(5, 3, 12, 1200)
	_, restarted := fleet(5, 3, 12, 7)
	delete(before, 2)
	after[3] = restarted[3]
	o := assess(state, after).overview(assess(state, before))
	if !slices.Equal(o.Map.Load, []int{100, 0, 0}) {
		t.Errorf("the load is %v", o.Map.Load)
	}
}

func TestTheOverviewHasOneOutageForEachReason(t *testing.T) {
	state, reports := fleet(10, 10, 1, 0)
	for id := range quorum.NodeID(4) {
		delete(reports, id+1)
	}
	o := assess(state, reports).overview(nil)
	i := slices.IndexFunc(o.Unavailable, func(o *Outage) bool { return o.Reason == NoMajority })
	if o.Map.States != "uueessdddd" || len(o.Unavailable) != 2 || !strings.Contains(o.Unavailable[i].Why, "n0, n1, n2, n3:") {
		t.Errorf("the map is %s, with %d outages: %+v", o.Map.States, len(o.Unavailable), o.Unavailable[i])
	}
}

func unchanged(a *assessment) *assessment { return a }

func TestBrowsersShareOneGathering(t *testing.T) {
	var (
		g          overviewCache
		gatherings int
		browsers   sync.WaitGroup
	)
	began := time.Now()
	for range 100 {
		browsers.Go(func() {
			g.current("n0", func() *assessment { gatherings++; return assess(fleet(5, 3, 1, 0)) }, unchanged)
		})
	}
	if browsers.Wait(); gatherings > 1+int(time.Since(began)/minRefresh) {
		t.Errorf("the nodes were asked %d times in %v", gatherings, time.Since(began))
	}
}

func BenchmarkLargestOverview(b *testing.B) {
	state, reports := fleet(1000, slot.Count, 1, 0)
	var p *cachedOverview
	for b.Loop() {
		p = new(overviewCache).current("n0", func() *assessment { return assess(state, reports) }, unchanged)
	}
	b.ReportMetric(float64(len(p.plain)), "bytes")
	b.ReportMetric(float64(len(p.compressed)), "compressed-bytes")
}
