package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/protocol/feed"
)

// Causes that the errors of a Group may wrap.
var (
	// ErrGap means that entries which the group has not acknowledged were trimmed, or may have gone in a loss of data or a restore.
	// It lasts until Group.Move.
	ErrGap = errors.New("the feed has a gap")
	// ErrNoGroup means that the group or its feed does not exist.
	ErrNoGroup = errors.New("there is no such group")
)

// Entry is one change in a feed.
type Entry struct {
	// ID is the same each time that the entry is delivered.
	ID  string
	Key string
	// Value is empty unless the Cause is "set". The others are "deleted" and "expired".
	Value []byte
	Cause string
	// Version is the key's new one or, if the key has gone, that of the write which took it away. It never falls.
	Version Version
	// Time is that of the write. Expires is when the key's timer ends or has ended, or zero.
	Time, Expires time.Time
	// Request is the key of the named request that made the change, or empty.
	Request string
}

// Start is where a group begins.
type Start bool

const (
	// Oldest is the oldest entries that the feed still has.
	Oldest Start = true
	// Newest is after all the entries so far.
	Newest Start = false
)

// A Group is a durable position in a feed, which any number of consumers share.
type Group struct {
	client     *Client
	feed, name string
}

// Group returns a group of a feed that `tutti feed add` has made. It need not exist yet.
func (c *Client) Group(feedName, name string) Group { return Group{c, feedName, name} }

// Shared is for a proxy, like [Relay].
func (g Group) Shared() *consumer.Group {
	return g.client.groups.Get(feedCluster{g.client}, g.feed, g.name)
}

// Create makes the group, unless it exists. It needs every ensemble to answer.
func (g Group) Create(ctx context.Context, at Start) error {
	if err := g.Shared().Create(ctx, bool(at)); err != feed.GroupExists {
		return feedError(err)
	}
	return nil
}

// Move puts the group at a new position, and forgets its pending entries. It is the way to go on after ErrGap.
func (g Group) Move(ctx context.Context, to Start) error {
	return feedError(g.Shared().Move(ctx, bool(to)))
}

// Destroy deletes the group, if it exists.
func (g Group) Destroy(ctx context.Context) error {
	_, err := g.Shared().Destroy(ctx)
	return feedError(err)
}

// Consumer is one reader in a group.
type Consumer struct {
	// Name must differ from those of the group's other consumers that are running. One that starts again under its name
	// first gets the entries that it had not acknowledged.
	Name string
	// Batch is the most entries that come at once. The default is 1,000, and the limit 10,000.
	Batch int
	// ClaimAfter is how long another consumer may keep an entry before this one takes it over. The default is 30 s.
	ClaimAfter time.Duration
}

// Entries yields batches of the group's entries, and acknowledges each when the loop comes round again. So a batch at which
// the loop ends comes again, to this consumer or another. Each key's entries come in order. It waits through outages,
// and ends only with ctx, the client, or a lasting error such as ErrGap.
func (g Group) Entries(ctx context.Context, c Consumer) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		c.Batch, c.ClaimAfter = cmp.Or(c.Batch, 1000), cmp.Or(c.ClaimAfter, 30*time.Second)
		if c.Name == "" || len(c.Name) > feed.MaxName || c.Batch < 1 || c.Batch > feed.MaxCount || c.ClaimAfter < 0 {
			yield(nil, failure(ErrNotApplied, fmt.Errorf("a consumer needs a name of up to %d bytes, a batch of up to %d, and no negative time", feed.MaxName, feed.MaxCount)))
			return
		}
		r := feedReader{Consumer: c, group: g.Shared(), mayHavePending: true}
		for {
			entries, err := r.next(ctx)
			switch {
			case err != nil && (isLasting(err) || !wait.For(ctx, 10*tick)):
				yield(nil, feedError(cmp.Or(ctx.Err(), err)))
				return
			case err != nil:
				r.mayHavePending = true
			case len(entries) > 0 && !yield(entriesOf(entries), nil):
				return
			}
		}
	}
}

// feedReader is one loop over Group.Entries.
type feedReader struct {
	Consumer
	group          *consumer.Group
	mayHavePending bool
	claimAt        time.Time
	// handled has the ids of the last batch, until they are acknowledged.
	handled []feed.ID
}

func (r *feedReader) next(ctx context.Context) (entries []*feed.Entry, err error) {
	// A loop that cancels its context has still handled its last batch.
	acknowledged := make(chan error, 1)
	go func() {
		_, err := r.group.Acknowledge(ctx, r.handled)
		acknowledged <- err
	}()
	// While it is behind, the two writes go together. If the first fails, the new entries come again as pending ones.
	if ctx.Err() == nil && !r.mayHavePending && time.Now().Before(r.claimAt) {
		entries, err = r.group.ReadAhead(ctx, consumer.Request{Consumer: r.Name, Count: r.Batch})
	}
	if err := cmp.Or(<-acknowledged, err, ctx.Err()); err != nil {
		return nil, err
	}
	switch {
	case len(entries) > 0:
	case r.mayHavePending:
		entries, _, err = r.group.Claim(ctx, consumer.Own(r.Name, r.Batch))
		r.mayHavePending = len(entries) > 0
	case !time.Now().Before(r.claimAt):
		idle := feed.Selection{To: feed.LastID, Count: r.Batch, MinIdle: r.ClaimAfter}
		if entries, _, err = r.group.Claim(ctx, consumer.Claim{Consumer: r.Name, Selection: idle}); len(entries) == 0 {
			r.claimAt = time.Now().Add(r.ClaimAfter / 4)
		}
		r.mayHavePending = len(entries) > 0 // A batch of large values leaves some out.
	default:
		entries, err = r.group.Read(ctx, consumer.Request{Consumer: r.Name, Count: r.Batch, Block: max(time.Until(r.claimAt), tick)})
	}
	r.handled = consumer.IDs(entries)
	return entries, err
}

func entriesOf(entries []*feed.Entry) []Entry {
	all := make([]Entry, len(entries))
	for i, e := range entries {
		all[i] = Entry{ID: e.ID.String(), Key: string(e.Key), Value: e.Value, Cause: e.Cause.String(), Version: Version(e.Version),
			Time: time.UnixMilli(int64(e.ID.Time)), Request: string(e.Request)}
		if e.Expires != 0 {
			all[i].Expires = time.UnixMilli(int64(e.Expires))
		}
	}
	return all
}

func isLasting(err error) bool {
	fault, isFault := errors.AsType[feed.Fault](err)
	refusal, _ := errors.AsType[ServerError](err)
	return isFault && fault != feed.ManyPending || errors.Is(err, ErrClosed) || errors.Is(err, ErrRenamed) ||
		refusal.Code() == "NOAUTH" || refusal.Code() == "WRONGPASS" || refusal.Code() == "ERR"
}

func feedError(err error) error {
	switch err {
	case nil:
		return nil
	case feed.Trimmed, feed.Lost:
		return failure(ErrNotApplied, fmt.Errorf("%w: %w", ErrGap, err))
	case feed.NoFeed, feed.NoGroup:
		return failure(ErrNotApplied, fmt.Errorf("%w: %w", ErrNoGroup, err))
	}
	if errors.Is(err, consumer.ErrUnknown) {
		return failure(ErrUnknown, errors.New(err.Error())) // Its cause has an Outcome of its own.
	}
	return failure(ErrNotApplied, err)
}

// feedCluster is a Client as a consumer.Cluster.
type feedCluster struct{ *Client }

// Ask sends its command as a read, since every one may be repeated.
func (c feedCluster) Ask(ctx context.Context, slot int, command string, message []byte) ([]byte, error) {
	w := c.waiter()
	w.describe(kindOther, false, command)
	addArg(&w.Call, message)
	w.slot, w.relay.Costly = slot, true
	if err := c.wait(ctx, w); err != nil {
		return nil, err
	}
	defer c.release(w)
	reply, _ := w.Reply.(string)
	w.Reply = nil
	return []byte(reply), nil
}
