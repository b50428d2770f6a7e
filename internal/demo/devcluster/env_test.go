package devcluster

import (
	"slices"
	"testing"
)

func TestChildrenGetNoUserOfAnotherCluster(t *testing.T) {
	t.Setenv("TUTTI_USER", "shop")
	if slices.Contains(childEnv(), "TUTTI_USER=shop") {
		t.Error("the user is passed on without its password, which every command refuses")
	}
}
