package admin

import (
	"net"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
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

func TestARevocationPassesOverOnlyNodesThatAreStoppedAndWillAsk(t *testing.T) {
	open, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer open.Close()
	// Nothing can listen on the port of a connection's near end.
	conn, err := net.Dial("tcp", open.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	closed, self := conn.LocalAddr().String(), &meta.Node{ID: 1}
	for name, c := range map[string]struct {
		members        int
		stamp          compat.Version
		httpAddr       string
		heard, stopped bool
	}{
		"stopped":             {3, compat.Base, closed, false, true},
		"half of the members": {2, compat.Base, closed, false, false},
		"it may go back":      {3, compat.Base - 1, closed, false, false},
		"one port is open":    {3, compat.Base, open.Addr().String(), false, false},
		"heard by others":     {3, compat.Base, closed, true, false},
	} {
		n := &meta.Node{ID: 2, ClientAddr: closed, PeerAddr: closed, HTTPAddr: c.httpAddr, Versions: compat.Standing{Range: compat.Release, Stamp: c.stamp}}
		all := []*meta.Node{n, self, {ID: 3}}[:c.members]
		got := NewServer(Config{Self: self}).findStopped(t.Context(), all, all[:1], func(*meta.Node) bool { return c.heard })
		if len(got) > 0 != c.stopped {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
