package allegiance

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/knownbug"
)

// A new container has a new state directory, as well as a new network namespace.
func TestKnownL6AGatewayInANewContainerFollowsAnotherCluster(t *testing.T) {
	startBeside := func(id meta.ClusterID) error {
		return (&Gateway{Log: slog.Default()}).Accept(meta.Name{Cluster: id}.String())
	}
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	if err := startBeside(1); err != nil {
		t.Fatal(err)
	}
	if startBeside(2) == nil {
		t.Fatal("it follows another cluster even in the same container")
	}
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	var failure error
	if startBeside(2) == nil {
		failure = errors.New("it serves a second cluster")
	}
	knownbug.Expect(t, "L6", failure)
}

// A test rig that founds one cluster after another does just the same, and must be followed.
func TestKnownL6ACallerFollowsASecondClusterOfItsOwnUsers(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	if !callerFollows(t, 1, "127.0.0.1") {
		t.Fatal("it refuses its first cluster")
	}
	Own(2)
	var failure error
	if callerFollows(t, 2, "127.0.0.1") {
		failure = errors.New("it uses a second cluster")
	}
	knownbug.Expect(t, "L6", failure)
}
