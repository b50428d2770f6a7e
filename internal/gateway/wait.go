package gateway

import (
	"context"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/resp/wire"
	"github.com/brightgate/tutti/internal/wait"
)

// Wait implements resp.Upstream. Only the last read, which follows the wait, has the usual limit.
func (c *caller) Wait(ctx context.Context, end time.Time, seen []watch.Seen) ([]kv.Entry, *wire.Error) {
	ctx, cancel := context.WithDeadline(ctx, end.Add(answerWithin))
	defer cancel()
	cluster, refusal := c.cluster(ctx)
	if refusal != nil {
		return nil, refusal
	}
	items := make([]client.Item, len(seen))
	for i, s := range seen {
		items[i] = client.Item{Key: s.Key, Version: client.Version(s.Version)}
	}
	items, err := cluster.Wait(ctx, time.Until(end), items...)
	if lasting := lastingError(err); lasting != nil {
		return nil, lasting
	}
	if err != nil {
		return nil, notApplied(err)
	}
	var entries []kv.Entry
	for _, item := range items {
		entries = append(entries, kv.Entry{Value: item.Value, Version: kv.Seq(item.Version)})
	}
	return entries, nil
}

// cluster returns the caller's client, once the gateway has reached the cluster.
func (c *caller) cluster(ctx context.Context) (*client.Client, *wire.Error) {
	for c.account.client.Load() == nil {
		if !wait.For(ctx, retryAfter) {
			return nil, notApplied(c.account.lastTrouble())
		}
	}
	return c.account.client.Load(), nil
}
