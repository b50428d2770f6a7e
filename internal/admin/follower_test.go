package admin

import (
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// stillNode has one ensemble, which node 0 leads, and clocks that move only when they are told to.
type stillNode struct {
	passed atomic.Int64
	lease  time.Duration
}

var stillSince = time.Unix(1_800_000_000, 0)

func (n *stillNode) Now() mono.Time { return mono.Time(0).Add(time.Duration(n.passed.Load())) }
func (n *stillNode) TimeOfDay() table.Wall {
	return table.Wall(stillSince.UnixMicro() + n.passed.Load()/1000)
}
func (n *stillNode) Meta() *meta.State  { return &meta.State{Cluster: &meta.Cluster{Lease: n.lease}} }
func (*stillNode) Routes() *meta.Routes { return &meta.Routes{Leaders: make([]meta.Route, 1)} }
func (*stillNode) Ensembles() int       { return 1 }

func TestACutIsDatedAtItsInstantHoweverLateTheAnswersCome(t *testing.T) {
	n := new(stillNode)
	slow := serving(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == peerOrderPath {
			n.passed.Store(int64(time.Hour))
		}
		w.Write([]byte(`{"Pinned":[0]}`))
	})
	c := &cutting{node: n, kept: rpc.NewCaller(nil), peers: rpc.NewCaller(nil), parts: []*cutPart{{Node: &meta.Node{PeerAddr: slow.HTTP()}}}}
	made, err := c.attempt(t.Context(), 0)
	if err != nil || int64(made.Time) != stillSince.UnixMicro() || made.Age != time.Hour {
		t.Fatalf("the cut is %+v, %v", made, err)
	}

	// A coordinator that does not know the time leaves the follower to work it out.
	timeless, now := &madeCut{Age: made.Age}, &Leaders{Time: n.TimeOfDay()}
	client := clientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{healthPath: healthyMember, cutPath: timeless}[r.URL.Path])
	}))
	transfer := &Transfer{Leaders: &Leaders{Nodes: []address.Address{fakeNode(t, &now)}}, client: client, caller: client.caller}
	var at time.Time
	err = transfer.Step(t.Context(), 0, 0, func(s backup.Step) error { at = s.At; return nil })
	if err != nil || at.Sub(stillSince).Abs() > time.Minute {
		t.Errorf("the step is at %v, %v", at, err)
	}
}

func TestAFollowerGivesUpOnACoordinatorThatFreezes(t *testing.T) {
	t.Parallel()
	var frozen atomic.Bool
	client := clientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		if frozen.Swap(true) {
			<-t.Context().Done()
		}
		_ = json.NewEncoder(w).Encode(healthyMember)
	}))
	NewFollower(client, 1)
	if err := client.call(t.Context(), cutPath, struct{}{}, nil); !errors.Is(err, errFellSilent) {
		t.Errorf("the call ended with %v", err)
	}
}

func TestACutDoesWithoutARestingNodeThatLeadsNothing(t *testing.T) {
	c := &cutting{node: &stillNode{lease: time.Second}, kept: rpc.NewCaller(nil), peers: rpc.NewCaller(nil)}
	for id, rests := range []bool{false, true} {
		at := serving(t, func(w http.ResponseWriter, r *http.Request) {
			if rests && r.URL.Path == peerReservePath {
				rpc.Fail(w, busy(errors.New("it is resting")))
			} else {
				w.Write([]byte(`{"Pinned":[0]}`))
			}
		})
		c.parts = append(c.parts, &cutPart{Node: &meta.Node{ID: quorum.NodeID(id), PeerAddr: at.HTTP()}})
	}
	if made, err := c.attempt(t.Context(), 0); err != nil || len(made.Nodes) != 1 {
		t.Errorf("the cut is %+v, %v", made, err)
	}
}

func TestAPauseWhileClocksAreReadLengthensNoWindow(t *testing.T) {
	n, orders := new(stillNode), make(chan cutOrder, 1)
	var readings atomic.Int32
	at := serving(t, func(w http.ResponseWriter, r *http.Request) {
		// The first reading is for the reservation.
		if r.URL.Path == peerClockPath && readings.Add(1) == 1+probes {
			n.passed.Store(int64(time.Second))
		} else if r.URL.Path == peerOrderPath {
			var order cutOrder
			_ = json.NewDecoder(r.Body).Decode(&order)
			orders <- order
		}
		w.Write([]byte(`{"Pinned":[0]}`))
	})
	c := &cutting{node: n, kept: rpc.NewCaller(nil), peers: rpc.NewCaller(nil), parts: []*cutPart{{Node: &meta.Node{PeerAddr: at.HTTP()}}}}
	if _, err := c.attempt(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	if length := (<-orders).Window.Length(); length <= 0 || length > time.Millisecond {
		t.Errorf("writes would wait for %v", length)
	}
}

func TestACutWaitsOnlyALeaseForANodeThatLeadsNothing(t *testing.T) {
	c := &cutting{node: &stillNode{lease: time.Millisecond}}
	leader, other := c.patienceWith(&cutPart{Node: &meta.Node{ID: 0}}), c.patienceWith(&cutPart{Node: &meta.Node{ID: 1}})
	if leader != reportTimeout || other != time.Millisecond {
		t.Errorf("it waits %v for the leader, and %v for another node", leader, other)
	}
}

func TestANodeThatACutWasMadeWithoutIsReleased(t *testing.T) {
	c, released := &cutting{peers: rpc.NewCaller(nil)}, make(chan error, 2)
	for _, err := range []error{nil, errFellSilent} {
		at := serving(t, func(http.ResponseWriter, *http.Request) { released <- err })
		c.parts = append(c.parts, &cutPart{Node: &meta.Node{PeerAddr: at.HTTP()}, asked: true, err: err})
	}
	if c.release(true); len(released) != 1 || <-released == nil {
		t.Error("the node that was silent must be released, and no other")
	}
}
