package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

func TestOnlyOneNodeThatIsCutOffFromTheRootIsWaitedFor(t *testing.T) {
	t.Parallel()
	var nodes []address.Address
	for i := range 4 {
		nodes = append(nodes, serving(t, func(w http.ResponseWriter, r *http.Request) {
			if i < 3 && r.URL.Path == latestUsersPath {
				wait.For(r.Context(), commandTimeout)
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			_ = json.NewEncoder(w).Encode(healthyMember)
		}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := clientOf(t, nodes...).Users(ctx, true); err != nil {
		t.Error(err)
	}
}

func TestStatusSaysThatAMissedNodeRunsOnAnotherDirectory(t *testing.T) {
	var none *health
	empty := new(health)
	says := &map[string]any{
		"member": true, "cluster_versions": compat.Release,
		"nodes":       []*NodeStatus{{Name: "n2", Addr: fakeNode(t, &empty)}, {Name: "n3", Addr: fakeNode(t, &none)}},
		"unavailable": []*Outage{{WaitingFor: []string{"n2", "n3"}}, {WaitingFor: []string{"n3"}}},
		"cluster":     "1",
	}
	s, err := clientOf(t, fakeNode(t, &says)).Status(t.Context(), false)
	if err != nil {
		t.Fatal(err)
	}
	if both, dead := s.Unavailable[0].Remedy, s.Unavailable[1].Remedy; !strings.Contains(both, "running in place of n2, but") || dead != "" {
		t.Errorf("the remedies are %q and %q", both, dead)
	}
}

// The link between the first two nodes is broken, and only the third sees every leader.
func TestStatusAsksANodeThatBothSidesReach(t *testing.T) {
	var says [3]*map[string]any
	var at [3]address.Address
	for i := range at {
		at[i] = fakeNode(t, &says[i])
	}
	for i, serving := range []int{2, 2, 3} {
		var nodes []*NodeStatus
		for j := range at {
			nodes = append(nodes, &NodeStatus{ID: fmt.Sprint(j), Addr: at[j], Up: i+j != 1})
		}
		says[i] = &map[string]any{"member": true, "cluster_versions": compat.Release, "cluster": "1", "id": fmt.Sprint(i),
			"nodes": nodes, "available": serving == 3, "ensembles": map[string]int{"serving": serving}}
	}
	if s, err := clientOf(t, at[0]).Status(t.Context(), false); err != nil || !s.Available {
		t.Errorf("status gives %+v, %v", s, err)
	}
}
