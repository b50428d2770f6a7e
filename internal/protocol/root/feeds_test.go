package root

import (
	"errors"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/knownbug"
)

// replaceFeed removes a feed at some cluster version, and adds it again at the newest.
func replaceFeed(t *testing.T, removedAt compat.Version) error {
	m, add := settledModel(t, 5, 1, 1), AddFeed(meta.Feed{Name: "seats", Prefixes: []string{""}, MaxMemory: 1 << 20})
	use := func(v compat.Version) Command {
		return func(s *meta.State) ([]meta.Record, error) {
			c := clone(s.Cluster)
			c.Version, c.Required = v, v
			return []meta.Record{c}, nil
		}
	}
	for _, cmd := range []Command{use(removedAt), add, RemoveFeed("seats"), use(compat.V4), add} {
		m.must(cmd)
	}
	if !m.s.Cluster.Feeds.List()[0].MayHaveLostGroups(0) {
		return errors.New("the new feed's groups begin without a gap")
	}
	return nil
}

func TestAFeedThatTakesARemovedOnesNameIsMarked(t *testing.T) {
	if err := replaceFeed(t, compat.V4); err != nil {
		t.Error(err)
	}
}

func TestARestoredClusterGetsNoFeedUntilItsNumbersLeap(t *testing.T) {
	m := settledModel(t, 5, 1, 1)
	add := func(name string) Command {
		return AddFeed(meta.Feed{Name: name, Prefixes: []string{name}, MaxMemory: 1 << 20})
	}
	m.must(func(s *meta.State) ([]meta.Record, error) {
		c := clone(s.Cluster)
		c.Version, c.Required, c.Generation, c.Restoring = compat.Base, compat.Base, 1_800_000_001, 7
		return []meta.Record{c}, nil
	})
	m.must(add("saved"))
	m.must(FinishRestore(7))
	m.must(add("saved"))
	if err := m.try(add("new")); err == nil || !strings.Contains(err.Error(), "upgrade finalize") {
		t.Errorf("adding a feed gives %v", err)
	}
	m.must(Finalize(compat.V4))
	m.must(add("new"))
}

func TestKnownF36(t *testing.T) { knownbug.Expect(t, "F36", replaceFeed(t, compat.Base)) }
