package operate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func (o Operator) feeds(ctx context.Context) ([]admin.FeedStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return o.Client.Feeds(ctx)
}

// AddFeed starts a feed or resizes it, and returns once every ensemble records it.
func (o Operator) AddFeed(ctx context.Context, f admin.Feed) error {
	if _, err := o.do(ctx, admin.Command{Verb: admin.AddFeed, Feed: f}); err != nil {
		return err
	}
	status, err := o.awaitFeed(ctx, f.Name, 0)
	if err != nil {
		return fmt.Errorf("the feed is added, but %w. See `tutti status`, and run this again until it succeeds", err)
	}
	o.say("Every ensemble records %s%s: %s.", feed.KeyPrefix, f.Name, termsOf(status.Feed))
	if status.BeginsWithGap {
		o.say("Readers may have missed entries of an earlier feed of that name, so each new group gets FEEDGAP until XGROUP SETID.")
	}
	return nil
}

// awaitRecording follows a loss of data, which may have taken feeds from the ensembles that wait to be opened. No feed holds up the sale for long.
func (o Operator) awaitRecording(ctx context.Context, s *admin.Status) {
	excused := 0
	for _, outage := range s.Unavailable {
		if !isClosed(outage) {
			excused += len(outage.Ensembles)
		}
	}
	for _, f := range s.Feeds {
		if _, err := o.awaitFeed(ctx, f.Name, excused); err != nil {
			o.say("Warning: feed %s may miss the first writes, since %v.", f.Name, err)
		}
	}
}

// awaitFeed waits until a feed is listed, and all but so many ensembles record it.
func (o Operator) awaitFeed(ctx context.Context, name string, excused int) (f admin.FeedStatus, err error) {
	err = keepAsking(ctx, patience, func() error {
		list, err := o.feeds(ctx)
		at := slices.IndexFunc(list, func(s admin.FeedStatus) bool { return s.Name == name })
		switch {
		case err != nil:
			return err
		case at < 0:
			return errors.New("the node that answers has not heard of it")
		case list[at].Recording+excused < list[at].Ensembles:
			return fmt.Errorf("only %d of %d ensembles are known to record it", list[at].Recording, list[at].Ensembles)
		}
		f = list[at]
		return nil
	})
	return f, err
}

// RemoveFeed ends a feed, with its entries and its groups.
func (o Operator) RemoveFeed(ctx context.Context, name string) error {
	list, err := o.feeds(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(list, func(s admin.FeedStatus) bool { return s.Name == name }) {
		return fmt.Errorf("there is no feed %q; `tutti feed list` shows them", name)
	}
	if _, err := o.do(ctx, admin.Command{Verb: admin.RemoveFeed, Feed: admin.Feed{Name: name}}); err != nil {
		return err
	}
	o.say("%s%s is removed, and its entries and groups are being deleted.", feed.KeyPrefix, name)
	return nil
}

// ListFeeds prints the feeds, and how far their groups are behind.
func (o Operator) ListFeeds(ctx context.Context, asJSON bool) error {
	list, err := o.feeds(ctx)
	switch {
	case err != nil:
		return err
	case asJSON:
		return json.NewEncoder(o.Out).Encode(list)
	case len(list) == 0:
		o.say("There are no feeds.")
	}
	o.print().feeds(list)
	return nil
}

// restoreFeeds is safe to repeat. A feed for which there is no room does not hold up the sale.
func (o Operator) restoreFeeds(ctx context.Context, b *backup.Backup, cluster *admin.Transfer) error {
	var added []meta.Feed
	for _, f := range b.Feeds {
		_, err := o.do(ctx, admin.Command{Verb: admin.AddFeed, Feed: admin.Feed{Name: f.Name, Prefixes: f.Prefixes, Keep: f.Keep, MaxMemory: f.MaxMemory}})
		if rpc.Refused(err) {
			o.say("WARNING: feed %s is NOT restored: %v.", f.Name, err)
			continue
		}
		var fresh admin.FeedStatus
		if err == nil {
			fresh, err = o.awaitFeed(ctx, f.Name, cluster.Ensembles)
		}
		if err == nil {
			err = o.restorePast(ctx, b, cluster, f, fresh.ID)
		}
		if err != nil {
			return err
		}
		f.ID, f.Generation, f.Reused = fresh.ID, 0, false
		added = append(added, f)
	}
	return backup.StartFeeds(ctx, added, cluster.Ensembles, cluster.Import)
}

// restorePast gives a feed its entries and groups.
func (o Operator) restorePast(ctx context.Context, b *backup.Backup, cluster *admin.Transfer, f meta.Feed, newID uint64) error {
	name := f.Name
	if cluster.Ensembles != b.Ensembles {
		o.say("Warning: feed %s starts without its entries and groups, which need the backup's --ensembles %d. Each new group gets FEEDGAP until XGROUP SETID.", name, b.Ensembles)
		return nil
	}
	bar, room := o.print().newBar("ensembles of feed "+name, b.Ensembles), f.MaxMemory*int64(max(len(cluster.Nodes), cluster.Peers))/int64(cluster.Peers)
	bar.quietAtFirst()
	trimmed, err := b.LoadFeed(ctx, f, newID, room, cluster.Import, bar.show)
	if bar.end(); err != nil {
		return err
	}
	if trimmed {
		o.say("Warning: feed %s has lost its oldest entries, since these nodes have less room for it.", name)
	}
	o.say("Each group of feed %s goes on from where it was at the backup. After the backup's last entry, it gets FEEDGAP until XGROUP SETID. "+
		"Entries older than %v are trimmed at once, and a group that needed those gets FEEDGAP sooner.", name, f.Keep)
	return nil
}

func termsOf(f admin.Feed) string {
	keys := keysOf(admin.User{Prefixes: f.Prefixes})
	if slices.Contains(f.Prefixes, "") {
		keys = keysOf(admin.User{})
	}
	return fmt.Sprintf("%s, for %v or %s on each node", keys, f.Keep, size(f.MaxMemory))
}

func (p printer) feeds(list []admin.FeedStatus) {
	for _, f := range list {
		p.say("  feed       %s has %s", f.Name, termsOf(f.Feed))
		p.say("             entries: %s, in at most %s on a node", humanize.Comma(int64(f.Entries)), size(f.Memory))
		if f.Recording < f.Ensembles {
			p.say("             that is in the %d of %d ensembles which are known to record it", f.Recording, f.Ensembles)
		}
		if f.Groups == nil {
			p.say("             its groups are unknown, since their ensemble is not serving")
		}
		for _, g := range f.Groups {
			age := time.Duration(g.LagSeconds * float64(time.Second)).Round(time.Millisecond)
			p.say("             group %q is %s and %v behind, with %d pending; that is %.0f%% of the feed", g.Name, humanize.Comma(int64(g.Lag)), age, g.Pending, 100*g.Used)
			if g.Warning != "" {
				p.say("             group %q %s", g.Name, g.Warning)
			}
		}
	}
}
