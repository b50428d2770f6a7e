package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Otherwise anybody with the read password could have each node connect to every other, again and again.
func TestACutThatIsRefusedTroublesOnlyOneNode(t *testing.T) {
	var calls atomic.Int32
	resting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1); r.URL.Path == peerClockPath {
			w.Write([]byte("{}"))
		} else {
			rpc.Fail(w, busy(errors.New("it is resting")))
		}
	}))
	defer resting.Close()
	c := &cutting{node: new(stillNode), kept: rpc.NewCaller(nil), peers: rpc.NewCaller(nil)}
	for range 20 {
		c.parts = append(c.parts, &cutPart{Node: &meta.Node{PeerAddr: resting.Listener.Addr().String()}})
	}
	err := c.reserve(t.Context())
	if c.release(false); err == nil || calls.Load() != 2 {
		t.Errorf("it made %d calls, and ended with %v", calls.Load(), err)
	}
}

func TestALostNodeAndItsHeirHaveOnePartInACut(t *testing.T) {
	lost, heir := &meta.Node{State: meta.Lost, PeerAddr: "a:1"}, &meta.Node{PeerAddr: "a:1"}
	mayRun := &meta.Node{State: meta.Lost, PeerAddr: "b:1"}
	for _, nodes := range [][]*meta.Node{{lost, heir, mayRun}, {heir, lost, mayRun}} {
		if parts := partsOf(nodes); len(parts) != 2 || parts[0].Node != heir || parts[1].Node != mayRun {
			t.Errorf("there are %d parts, and the first is that of %+v", len(parts), parts[0].Node)
		}
	}
}

// Only the second of four nodes reaches every leader, and it is asked while the others rest.
func TestABackupFindsACoordinatorThatCanSucceedAndStaysWithIt(t *testing.T) {
	var asked []int
	var mu sync.Mutex
	var nodes []address.Address
	for i := range 4 {
		nodes = append(nodes, serving(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != cutPath {
				_ = json.NewEncoder(w).Encode(healthyMember)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			switch asked = append(asked, i); {
			case len(asked) > 4:
				rpc.Fail(w, rpc.Refuse("enough"))
			case i != 1:
				rpc.Fail(w, errors.New("a leader is out of reach"))
			case len(asked) == 2:
				rpc.Fail(w, fmt.Errorf("node n3: %w", core.ErrCutTooSoon))
			default:
				_ = json.NewEncoder(w).Encode(madeCut{})
			}
		}))
	}
	transfer := &Transfer{Leaders: new(Leaders), client: clientOf(t, nodes...)}
	for range 2 {
		if _, err := transfer.makeCut(t.Context(), cutPath); err != nil {
			t.Fatalf("after asking the nodes %v: %v", asked, err)
		}
	}
}

func TestANodeThatCannotHearALeaderOfItsOwnMakesNoAttemptAtACut(t *testing.T) {
	self, leader := &meta.Node{ID: 1, Name: "n1"}, &meta.Node{ID: 2, Name: "n2"}
	for _, members := range []quorum.List{{1, 2}, {2}} {
		state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{
			&meta.Cluster{ID: 1, Ensembles: 1}, self, leader, &meta.Ensemble{View: quorum.View{Version: 2, Old: members}}}})
		routes := &meta.Routes{State: state, Leaders: []meta.Route{{Node: leader.ID}}}
		heard, unheard := checkLeadersHeard(routes, self, nil), checkLeadersHeard(routes, self, quorum.List{leader.ID})
		if heard != nil || (unheard != nil) != members.Has(self.ID) {
			t.Errorf("with the members %v, it gives %v if it hears the leader, and else %v", members, heard, unheard)
		}
	}
}
