package admin

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func TestStatusSaysHowFarAnUpgradeHasGot(t *testing.T) {
	for _, c := range []struct {
		change     func(scene)
		stage      Stage
		waitingFor []string
	}{
		{func(scene) {}, Rolled, nil},
		{func(s scene) { s.reports[4].Versions.Newest = 1 }, Rolling, []string{"n4"}},
		{func(s scene) { s.silence(5) }, Rolling, []string{"n5"}},
		// The metadata does not show it yet.
		{func(s scene) { s.reports[3].Versions.Stamp = 2 }, Finalizing, []string{"n1", "n2", "n4", "n5"}},
	} {
		u := assessAfter(func(s scene) {
			for _, r := range s.reports {
				r.Versions.Newest = 2
			}
			c.change(s)
		}).Upgrade
		if u.Stage != c.stage || !slices.Equal(u.WaitingFor, c.waitingFor) || u.Version != 1 || u.Target != 2 || !u.Unfinished() {
			t.Errorf("want %s, waiting for %v; got %+v", c.stage, c.waitingFor, u)
		}
	}
	if u := assessAfter(func(scene) {}).Upgrade; u.Unfinished() {
		t.Errorf("with one release: %+v", u)
	}
	if u := assessAfter(func(s scene) { s.reports[1].Version = "patched" }).Upgrade; u.Stage != Finalized || !u.Unfinished() {
		t.Errorf("with two releases of one version: %+v", u)
	}
}

func TestFinalizeWaitsForRecordsThatAreOnlyLate(t *testing.T) {
	for _, err := range []error{
		confirmRecord(&meta.Node{Down: true}, new(report)),
		confirmRecord(&meta.Node{State: meta.Lost}, nil),
		confirmRecord(&meta.Node{Versions: compat.Standing{Range: compat.Range{Oldest: 1, Newest: 2}}}, &report{Versions: compat.Standing{Range: compat.Range{Oldest: 1, Newest: 1}}}),
	} {
		if err == nil || rpc.Refused(err) || strings.Contains(err.Error(), "tutti remove") {
			t.Errorf("want an error that passes, got: %v", err)
		}
	}
}

func TestFinalizeHeedsAFollowerThatOnlyAnotherNodeKnows(t *testing.T) {
	self, reserve := &meta.Node{ID: 1}, func() error { return nil }
	restarted := &Server{cfg: Config{Self: self, Peers: rpc.NewCaller(nil), ReserveStamp: reserve}}
	other := &Server{cfg: Config{ReserveStamp: reserve}}
	other.pins.cuts = map[uint64]*keptCut{1: {cutClaim: cutClaim{Series: 1, Knows: 2}}}
	members := []*meta.Node{self, {ID: 2, PeerAddr: serving(t, rpc.Post(other.prepareToFinalize).ServeHTTP).HTTP()}}
	if err := restarted.reserveStamps(t.Context(), members, 2); err != nil {
		t.Errorf("a version that the follower knows gives %v", err)
	}
	if err := restarted.reserveStamps(t.Context(), members, 3); !rpc.Refused(err) || !strings.HasPrefix(err.Error(), "nothing has changed, because the `tutti backup") {
		t.Errorf("a version that would end the follower gives %v", err)
	}
}

func TestABackupTakesNoCutOfALaterVersionThanItRecords(t *testing.T) {
	client := clientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{healthPath: healthyMember, cutPath: madeCut{Version: 2, Time: 1}}[r.URL.Path])
	}))
	if _, err := (&Transfer{Leaders: &Leaders{Version: 1}, client: client}).makeCut(t.Context(), cutPath); !errors.Is(err, errFinalizedMeanwhile) {
		t.Errorf("got %v", err)
	}
}
