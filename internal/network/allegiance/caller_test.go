package allegiance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func hostsOf(t *testing.T, text string) address.Cluster {
	hosts, err := address.ParseCluster(text)
	if err != nil {
		t.Fatal(err)
	}
	return hosts
}

func callerFollows(t *testing.T, id meta.ClusterID, hosts string) bool {
	accept := OfCaller(hostsOf(t, hosts))
	return accept == nil || accept(id.String(), func() bool { return false }) == nil
}

func TestACallerKeepsToTheClusterThatItsUserHasUsed(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	if !callerFollows(t, 1, ":7000,:7010") || !callerFollows(t, 1, ":7010,:40000") {
		t.Fatal("it refuses its first cluster")
	}
	for hosts, want := range map[string]bool{
		":7000": false, ":7020,:7010": false, "localhost:7000": false, "[::1]:7000": false,
		":7020": true, "127.0.0.2:7000": true, ":40000": true, "0000000000000002@:7000": true,
	} {
		if got := callerFollows(t, 2, hosts); got != want {
			t.Errorf("at %s, following a second cluster is %v", hosts, got)
		}
	}
	if FreeCallers(hostsOf(t, ":7000")); !callerFollows(t, 2, ":7000") || callerFollows(t, 2, ":7010") {
		t.Error("not exactly the given hosts were freed")
	}
	if Own(3); !callerFollows(t, 3, ":7010") || callerFollows(t, 1, ":7010") {
		t.Error("the user's own cluster does not take the place of the first")
	}
	if err := os.WriteFile(callerRecords(hostsOf(t, ":7010"))[0].path, nil, 0o600); err != nil || callerFollows(t, 1, ":7010") {
		t.Error("a damaged record passes for none:", err)
	}
}

func TestACallerFollowsAClusterThatCannotSayWhoseItIs(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	if !callerFollows(t, 1, ":7000") {
		t.Fatal("it refuses its first cluster")
	}
	if err := OfCaller(hostsOf(t, ":7000"))(meta.ClusterID(2).String(), func() bool { return true }); err != nil {
		t.Fatal(err)
	}
	if !callerFollows(t, 2, ":7000") || callerFollows(t, 1, ":7000") {
		t.Error("it does not keep to that cluster after an upgrade")
	}
}

func TestACallerRunsWithoutAStateDirectory(t *testing.T) {
	t.Setenv("HOME", "")
	for _, dir := range []string{"", filepath.Join(os.DevNull, "state")} {
		if t.Setenv("XDG_STATE_HOME", dir); !callerFollows(t, 1, ":7000") {
			t.Errorf("it refuses its cluster under %q", dir)
		}
	}
}
