package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/rpc"
)

// oldNode returns a client of a node that, as in release 0.3, makes cuts and obeys commands without a thought for lost decisions.
func oldNode(t *testing.T, status *Status) *Client {
	answers := map[string]any{healthPath: health{Member: true}, cutPath: madeCut{Generation: 7, Time: 1}, statusPath: status, planPath: Plan{}, commandPath: Plan{}}
	return clientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		if answer, known := answers[r.URL.Path]; known {
			_ = json.NewEncoder(w).Encode(answer)
		} else {
			http.NotFound(w, r)
		}
	}))
}

func TestACutThatNobodyHasClearedIsTakenOnlyFromAnOpenCluster(t *testing.T) {
	for cluster, c := range map[string]struct {
		status     Status
		generation uint32
		taken      bool
	}{
		"is closed":                    {Status{Unavailable: []*Outage{{Reason: Closed}}}, 7, false},
		"is open":                      {Status{Available: true}, 7, true},
		"is open by outdated metadata": {Status{Available: true}, 0, false},
	} {
		c.status.Address.Name.Cluster, c.status.Address.Name.Generation = 1, c.generation
		client := oldNode(t, &c.status)
		c.status.Address.Nodes = client.given.Nodes
		ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: time.Minute, false: time.Second}[c.taken])
		_, err := (&Transfer{Leaders: &Leaders{Generation: 7}, client: client}).makeCut(ctx, cutPath)
		if cancel(); (err == nil) != c.taken {
			t.Errorf("a cluster that %s gives %v", cluster, err)
		}
	}
}

func TestNoStepOfARecoveryGoesThroughAnOldNode(t *testing.T) {
	client, ctx := oldNode(t, nil), t.Context()
	do := func(c Command) error {
		_, err := client.Do(ctx, c)
		return err
	}
	_, list := client.Unresolved(ctx)
	for step, err := range map[string]error{
		"giving up": do(Command{Verb: AcceptLoss}), "listing": list, "a verdict": client.Resolve(ctx, "1", true), "opening": do(Command{Verb: Open, Generation: 7}),
	} {
		if !rpc.Refused(err) || !strings.Contains(err.Error(), "runs a release before 0.4") {
			t.Errorf("%s gives %v", step, err)
		}
	}
	if err := do(Command{Verb: Open}); err != nil {
		t.Errorf("opening after a restore gives %v", err)
	}
}
