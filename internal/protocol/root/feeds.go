package root

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

const (
	maxFeedPrefixes, maxPrefixBytes  = 16, 256
	shortestKeep, longestKeep        = time.Second, 365 * 24 * time.Hour
	leastFeedMemory, mostFeedsMemory = 1_000_000, 1 << 42
	// mostCopies is how many feeds may record one key. It keeps the largest write within one message.
	mostCopies = 2
	// mostRemovedBytes bounds the names of removed feeds that the cluster's record keeps.
	mostRemovedBytes = 32 << 10
)

// DefaultKeep is how long a feed keeps its entries, unless it is told otherwise.
const DefaultKeep = 6 * time.Hour

// AddFeed starts a feed, or changes those limits of one that are not zero. Its ID, Generation and Reused are filled in here.
func AddFeed(f meta.Feed) Command {
	f.Prefixes = slices.Compact(slices.Sorted(slices.Values(f.Prefixes)))
	return func(s *meta.State) ([]meta.Record, error) {
		f, list := f, s.Cluster.Feeds.List()
		at := slices.IndexFunc(list, func(other meta.Feed) bool { return other.Name == f.Name })
		if at >= 0 {
			f.Keep, f.MaxMemory = cmp.Or(f.Keep, list[at].Keep), cmp.Or(f.MaxMemory, list[at].MaxMemory)
		}
		f.Keep = cmp.Or(f.Keep, DefaultKeep)
		if err := checkFeed(f); err != nil {
			return nil, err
		}
		switch {
		case at < 0 && len(list) == meta.MaxFeeds:
			return nil, fmt.Errorf("there are %d feeds, which is the most; one feed may have several prefixes, and several groups of readers", meta.MaxFeeds)
		case at < 0 && s.Cluster.Generation != 0 && s.Cluster.Restoring == 0 && s.Cluster.Version < compat.V4:
			return nil, fmt.Errorf("this cluster was restored from a backup, and at cluster version %d a new feed could repeat ids "+
				"that consumers have seen; run `tutti upgrade finalize` first", s.Cluster.Version)
		case at < 0:
			f.ID, f.Reused = (uint64(max(s.Revision, s.Cluster.Revision))+1)*meta.MaxFeeds, mayBeRemoved(s.Cluster, f.Name)
			// A restored cluster cannot know which feeds its source had after the backup, so each counts as older than the restore.
			if s.Cluster.Generation == 0 {
				f.Generation = s.Generation()
			}
			for slices.ContainsFunc(list, func(other meta.Feed) bool { return other.ID%meta.MaxFeeds == f.ID%meta.MaxFeeds }) {
				f.ID++
			}
			list = append(list, f)
		case !slices.Equal(list[at].Prefixes, f.Prefixes):
			return nil, fmt.Errorf("there is a feed %s already, with other prefixes. Those never change: add a feed with another name", f.Name)
		default:
			list[at].Keep, list[at].MaxMemory = f.Keep, f.MaxMemory
		}
		if err := checkCopies(list); err != nil {
			return nil, err
		}
		if err := checkFeedRoom(s, meta.FeedsOf(list).Reserved()); err != nil {
			return nil, err
		}
		c := clone(s.Cluster)
		if c.Feeds = meta.FeedsOf(list); c.Feeds == s.Cluster.Feeds {
			return nil, nil
		}
		return []meta.Record{c}, nil
	}
}

// RemoveFeed ends a feed, if there is one of that name. Its entries and groups are then deleted.
func RemoveFeed(name string) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		c := clone(s.Cluster)
		if c.Feeds = meta.FeedsOf(slices.DeleteFunc(c.Feeds.List(), func(f meta.Feed) bool { return f.Name == name })); c.Feeds == s.Cluster.Feeds {
			return nil, nil
		}
		if c.Version >= compat.V4 && !mayBeRemoved(c, name) {
			c.RemovedFeeds = strings.TrimSpace(c.RemovedFeeds + " " + name)
		}
		return []meta.Record{c}, nil
	}
}

// mayBeRemoved reports whether the cluster may have had a feed of some name. Once its list is full, any name may be missing from that.
func mayBeRemoved(c *meta.Cluster, name string) bool {
	return len(c.RemovedFeeds) >= mostRemovedBytes || slices.Contains(strings.Fields(c.RemovedFeeds), name)
}

func checkFeed(f meta.Feed) error {
	switch {
	case !feed.IsName(f.Name):
		return fmt.Errorf("a feed's name has from 1 to %d letters, digits, dots, dashes and underscores", feed.MaxName)
	case len(f.Prefixes) == 0 || len(f.Prefixes) > maxFeedPrefixes:
		return fmt.Errorf("a feed has from 1 to %d prefixes", maxFeedPrefixes)
	case slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return len(prefix) > maxPrefixBytes }):
		return fmt.Errorf("a feed's prefix may have at most %d bytes", maxPrefixBytes)
	case f.Keep < shortestKeep || f.Keep > longestKeep:
		return errors.New("a feed keeps its entries for at least a second, and at most a year")
	case f.MaxMemory < leastFeedMemory || f.MaxMemory > mostFeedsMemory:
		return errors.New("a feed needs a --max-memory from 1MB to 4TiB")
	}
	return nil
}

func checkCopies(list []meta.Feed) error {
	for _, f := range list {
		for _, prefix := range f.Prefixes {
			var names []string
			for _, other := range list {
				if other.Covers([]byte(prefix)) {
					names = append(names, other.Name)
				}
			}
			if len(names) > mostCopies {
				return fmt.Errorf("the feeds %s would all record the keys that start with %q, and at most %d may; "+
					"give each reader a group of one feed instead", strings.Join(names, ", "), prefix, mostCopies)
			}
		}
	}
	return nil
}

// checkFeedRoom refuses a reservation that would leave some node fuller than a plan may.
func checkFeedRoom(s *meta.State, reserved int64) error {
	r := roomsOf(s)
	if reserved <= r.reserved {
		return nil
	}
	for _, n := range s.Nodes() {
		if spare := int64(plannedFill*float64(n.Room.Limit) - r.used(n)); n.State < meta.Lost && n.Room.Limit > 0 && reserved > spare {
			return fmt.Errorf("feeds would reserve %d MiB on every node, and %s can spare only %d MiB of memory and disk; give a smaller --max-memory",
				reserved>>20, n.Name, max(spare, 0)>>20)
		}
	}
	return nil
}
