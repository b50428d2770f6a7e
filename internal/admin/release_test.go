package admin

import (
	"net/http"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

var healthyMember = health{Member: true, Knows: compat.Release}

// olderNode obeys whatever it is told.
func olderNode(t *testing.T) address.Address {
	mux := http.NewServeMux()
	mux.Handle("GET "+healthPath, rpc.Get(func(*http.Request) (any, error) { return map[string]bool{"member": true}, nil }))
	for _, path := range []string{initPath, statusPath, planPath, commandPath, lostPath, leadersPath, clockPath, initClockPath, cutPath} {
		mux.Handle(path, rpc.Get(func(*http.Request) (struct{}, error) {
			t.Errorf("%s was called", path)
			return struct{}{}, nil
		}))
	}
	return serving(t, mux.ServeHTTP)
}

func TestNoCommandActsOnANodeOfAnOlderRelease(t *testing.T) {
	c := clientOf(t, olderNode(t))
	_, errInit := c.Init(t.Context(), InitRequest{Restoring: 1})
	_, errStatus := c.Status(t.Context(), false)
	_, errDo := c.Do(t.Context(), Command{Verb: AcceptLoss})
	_, errTransfer := c.Transfer(t.Context())
	for i, err := range []error{errInit, errStatus, errDo, errTransfer, c.MarkLost(t.Context(), []string{"n1"}, true)} {
		if !rpc.Refused(err) || !strings.Contains(err.Error(), "wrong release") {
			t.Errorf("command %d: %v", i, err)
		}
	}
}

func TestACommandPassesOverANodeOfAnOlderRelease(t *testing.T) {
	current := serving(t, rpc.Get(func(*http.Request) (health, error) { return healthyMember, nil }).ServeHTTP)
	c := clientOf(t, olderNode(t), current)
	if err := c.choose(t.Context(), true); err != nil || c.addrs[0] != current {
		t.Errorf("it chose %s: %v", c.addrs[0], err)
	}
}

func TestTheStatusIsNeverThatOfOlderNodesThatStillServe(t *testing.T) {
	type says = map[string]any
	older := &says{"member": true, "cluster": "1", "id": "2", "available": true, "revision": 9, "ensembles": says{"serving": 8}, "root": says{"leader": "n2"}}
	upgraded := &says{"member": true, "cluster_versions": compat.Release, "cluster": "1", "id": "1", "revision": 3,
		"nodes": []says{{"name": "n2", "id": "2", "addr": fakeNode(t, &older)}}}
	if s, err := clientOf(t, fakeNode(t, &upgraded)).Status(t.Context(), false); err != nil || s.Revision != 3 {
		t.Errorf("the status is %+v: %v", s, err)
	}
}

func TestTheStatusNamesTheReleaseOfAForgottenNode(t *testing.T) {
	type says = map[string]any
	for _, isOld := range []bool{false, true} {
		forgotten := &says{"member": true, "cluster": "1", "id": "2"}
		if !isOld {
			(*forgotten)["cluster_versions"] = compat.Release
		}
		upgraded := &says{"member": true, "cluster_versions": compat.Release, "cluster": "1", "id": "1",
			"nodes":       []says{{"name": "n2", "id": "2", "addr": fakeNode(t, &forgotten)}},
			"unavailable": []says{{"waiting_for": []string{"n2"}, "remedy": "Check the network."}}}
		s, err := clientOf(t, fakeNode(t, &upgraded)).Status(t.Context(), false)
		if err != nil {
			t.Fatal(err)
		}
		if o := s.Unavailable[0]; s.Nodes[0].OldRelease != isOld || strings.Contains(o.Why, "older release") != isOld || strings.Contains(o.Remedy, "network") == isOld {
			t.Errorf("the node is %+v, and the outage %+v", s.Nodes[0], o)
		}
	}
}
