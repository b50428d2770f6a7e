package admin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

func laidOut(zones string, peers int, silent ...quorum.NodeID) *Status {
	return assess(layOut(zones, peers, silent...)).Status
}

// layOut makes a cluster with a node in each of the given zones, whose first five hold the root and one ensemble.
func layOut(zones string, peers int, silent ...quorum.NodeID) (*meta.State, map[quorum.NodeID]*report) {
	view := quorum.View{Version: 2, Old: quorum.List{1, 2, 3, 4, 5}[:min(len(zones), 5, peers)]}
	records := []meta.Record{
		&meta.Cluster{ID: 1, Ensembles: 1, Peers: peers, Lease: time.Second}, &meta.Ensemble{ID: quorum.Root, View: view}, &meta.Ensemble{View: view},
	}
	reports := map[quorum.NodeID]*report{}
	for i, zone := range zones {
		id := quorum.NodeID(i + 1)
		records = append(records, &meta.Node{ID: id, Name: fmt.Sprint("n", i+1), Zone: string(zone)})
		if !slices.Contains(silent, id) {
			reports[id] = &report{ID: id, Confirmed: true, Clock: wallclock.Status{Known: true}}
		}
	}
	linkAll(reports)
	reports[1].Leads = []lead{{ID: 0, Epoch: 1, View: 2}, {ID: quorum.Root, Epoch: 1, View: 2}}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	return state, reports
}

func TestStatusSaysWhatTheClusterSurvives(t *testing.T) {
	for name, test := range map[string]struct {
		status   *Status
		healthy  bool
		degraded int
		nodes    int
		vital    string
	}{
		"three even zones":              {laidOut("aabbc", 5), true, 0, 2, ""},
		"those, with a node down":       {laidOut("aabbc", 5, 5), false, 1, 1, "ab"},
		"one zone":                      {laidOut("aaaaa", 5), true, 0, 2, "a"},
		"two zones":                     {laidOut("aaabb", 5), true, 0, 2, "a"},
		"a majority in one of three":    {laidOut("aaabc", 5), false, 0, 2, "a"},
		"a third zone that is unused":   {laidOut("aaabbc", 5), false, 0, 2, "a"},
		"one peer, as it was asked for": {laidOut("abc", 1), true, 0, 0, "a"},
		"a short list":                  {laidOut("abc", 5), false, 1, 1, ""},
	} {
		s, vital := test.status, ""
		for _, v := range s.Survives.Vital {
			vital += v.Zone
		}
		if !s.Available || s.Healthy != test.healthy || s.Ensembles.Degraded != test.degraded || s.Survives.Nodes != test.nodes || vital != test.vital {
			t.Errorf("%s: healthy %v, %+v, %+v", name, s.Healthy, s.Ensembles, s.Survives)
		}
	}
}

func TestStatusSaysWhatTheTimeOfDaySurvives(t *testing.T) {
	for want, status := range map[string]*Status{
		"2 []":      laidOut("abcab", 3),
		"2 [a]":     laidOut("abcaa", 3),
		"3 []":      laidOut("abcaab", 3),
		"0 [a b c]": laidOut("abcab", 3, 4, 5),
	} {
		if s := status.Survives; fmt.Sprint(s.ClockNodes, s.ClockZones) != want || len(s.Vital) > 0 {
			t.Errorf("want %s, but got %+v", want, s)
		}
	}
}

func TestEnsemblesWithoutTheTimeAreServing(t *testing.T) {
	state, reports := layOut("abcab", 5)
	reports[1].Clock.Known = false
	s := assess(state, reports)
	if s.Ensembles.Serving != 1 || s.Healthy || len(s.Unavailable) != 1 || s.Unavailable[0].Reason != NoTime {
		t.Errorf("%+v", s.Status)
	}
}
