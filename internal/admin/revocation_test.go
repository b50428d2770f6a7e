package admin

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestWhoCanTellANodeThatItHasMissedNoRevocation(t *testing.T) {
	records := []meta.Record{&meta.Node{Revision: 5, ID: 7, State: meta.Lost}}
	for id := range quorum.NodeID(6) {
		records = append(records, &meta.Node{Revision: 5, ID: id + 1})
	}
	state, _ := new(meta.State).Merge(meta.Delta{To: 5, Records: records})
	for name, c := range map[string]struct {
		reports map[quorum.NodeID]*report
		enough  bool
	}{
		"two of six":       {map[quorum.NodeID]*report{1: {}, 2: {}}, false},
		"three of six":     {map[quorum.NodeID]*report{1: {}, 2: {}, 3: {}}, true},
		"one is ahead":     {map[quorum.NodeID]*report{1: {}, 2: {Confirmed: true}, 3: {Revision: 6}}, false},
		"one is confirmed": {map[quorum.NodeID]*report{1: {}, 2: {Confirmed: true}}, true},
		"one has compared": {map[quorum.NodeID]*report{1: {}, 2: {UsersCompared: true}}, true},
		"a lost one":       {map[quorum.NodeID]*report{1: {}, 2: {}, 7: {Confirmed: true}}, false},
	} {
		if got := missesNoRevocation(state, c.reports); got != c.enough {
			t.Errorf("%s: enough=%t", name, got)
		}
	}
}
