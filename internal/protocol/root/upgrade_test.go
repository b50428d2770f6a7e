package root

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func TestAClusterIsFoundedAtTheNewestVersionThatAllKnow(t *testing.T) {
	knows := func(oldest, newest compat.Version) *meta.Node {
		return &meta.Node{Versions: compat.Standing{Range: compat.Range{Oldest: oldest, Newest: newest}}}
	}
	const refused = 0
	for i, c := range []struct {
		a, b        *meta.Node
		least, want compat.Version
	}{
		{knows(1, 2), knows(1, 1), 0, 1},
		{knows(1, 2), knows(2, 3), 2, 2},
		{knows(1, 2), knows(1, 1), 2, refused},
		{knows(2, 3), knows(1, 1), 0, refused},
		{knows(1, 1), knows(0, 0), 0, refused},
	} {
		if got, err := foundingVersion([]*meta.Node{c.a, c.b}, c.least); got != c.want || (err != nil) != (c.want == refused) {
			t.Errorf("case %d: got version %d, and %v", i, got, err)
		}
	}
}
