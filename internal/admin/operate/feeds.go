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
	err := keepAsking(ctx, patience, func() error {
		list, err := o.feeds(ctx)
		at := slices.IndexFunc(list, func(s admin.FeedStatus) bool { return s.Name == f.Name })
		switch {
		case err != nil:
			return err
		case at < 0:
			return errors.New("the node that answers has not heard of it")
		case list[at].Recording < list[at].Ensembles:
			return fmt.Errorf("only %d of %d ensembles are known to record it", list[at].Recording, list[at].Ensembles)
		}
		f = list[at].Feed
		return nil
	})
	if err != nil {
		return fmt.Errorf("the feed is added, but %w. See `tutti status`, and run this again until it succeeds", err)
	}
	o.say("Every ensemble records %s%s: %s.", feed.KeyPrefix, f.Name, termsOf(f))
	return nil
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
	o.printFeeds(list)
	return nil
}

func (o Operator) feedsToSave(ctx context.Context) (saved []backup.Feed, err error) {
	list, err := o.feeds(ctx)
	for _, f := range list {
		saved = append(saved, backup.Feed(f.Feed))
	}
	return saved, err
}

// restoreFeeds is safe to repeat. A feed for which there is no room does not hold up the sale.
func (o Operator) restoreFeeds(ctx context.Context, saved []backup.Feed, id uint64) error {
	for _, f := range saved {
		switch _, err := o.do(ctx, admin.Command{Verb: admin.AddFeed, Feed: admin.Feed(f), Backup: id}); {
		case rpc.Refused(err):
			o.say("WARNING: feed %s is NOT restored: %v.", f.Name, err)
		case err != nil:
			return err
		default:
			o.say("Feed %s starts empty. Each of its groups gets FEEDGAP until XGROUP SETID.", f.Name)
		}
	}
	return nil
}

func termsOf(f admin.Feed) string {
	keys := keysOf(admin.User{Prefixes: f.Prefixes})
	if slices.Contains(f.Prefixes, "") {
		keys = keysOf(admin.User{})
	}
	return fmt.Sprintf("%s, for %v or %s on each node", keys, f.Keep, humanize.IBytes(uint64(f.MaxMemory)))
}

func (o Operator) printFeeds(list []admin.FeedStatus) {
	for _, f := range list {
		o.say("  feed       %s has %s", f.Name, termsOf(f.Feed))
		o.say("             entries: %s, in at most %s on a node", humanize.Comma(int64(f.Entries)), humanize.IBytes(uint64(f.Memory)))
		if f.Recording < f.Ensembles {
			o.say("             that is in the %d of %d ensembles which are known to record it", f.Recording, f.Ensembles)
		}
		if f.Groups == nil {
			o.say("             its groups are unknown, since their ensemble is not serving")
		}
		for _, g := range f.Groups {
			age := time.Duration(g.LagSeconds * float64(time.Second)).Round(time.Millisecond)
			o.say("             group %q is %s and %v behind, with %d pending; that is %.0f%% of the feed", g.Name, humanize.Comma(int64(g.Lag)), age, g.Pending, 100*g.Used)
			if g.Warning != "" {
				o.say("             group %q %s", g.Name, g.Warning)
			}
		}
	}
}
