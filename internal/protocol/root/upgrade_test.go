package root

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func TestAClusterIsFoundedAtTheNewestVersionThatAllKnowAndRestoredAtItsOwn(t *testing.T) {
	knows := func(oldest, newest compat.Version) *meta.Node {
		return &meta.Node{Versions: compat.Standing{Range: compat.Range{Oldest: oldest, Newest: newest}}}
	}
	const refused = 0
	for i, c := range []struct {
		a, b         *meta.Node
		backup, want compat.Version
	}{
		{knows(1, 2), knows(1, 1), 0, 1},
		{knows(1, 2), knows(1, 3), 0, 2},
		{knows(1, 2), knows(1, 3), 1, 1},
		{knows(1, 3), knows(2, 3), 1, 2},
		{knows(1, 2), knows(1, 1), 2, refused},
		{knows(2, 3), knows(1, 1), 0, refused},
		{knows(1, 1), knows(0, 0), 0, refused},
	} {
		if got, err := foundingVersion(meta.Cluster{Required: c.backup, Restoring: uint64(c.backup)}, []*meta.Node{c.a, c.b}); got != c.want || (err != nil) != (c.want == refused) {
			t.Errorf("case %d: got version %d, and %v", i, got, err)
		}
	}
}
