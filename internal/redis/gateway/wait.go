package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// smallWait is the longest request or reply of a wait that travels with everybody else's reads.
	smallWait = 16 << 10
	// maxLargeWaits bounds the larger reads for waits that are under way at once, and so their memory.
	maxLargeWaits = 4
)

var errTooBig = errors.New("the reply is longer than its limit")

// readForWait is the Go client's MGet, except that large values neither hold up other callers' reads
// nor arrive for many callers at once.
func (c *caller) readForWait(ctx context.Context, cluster *client.Client, keys []string) ([]client.Item, error) {
	args := [][]byte{[]byte("CAS.GET")}
	for _, key := range keys {
		args = append(args, []byte(key))
	}
	read := []client.Relayed{{Encoded: wire.AppendCommand(nil, args), ReplyLimit: smallWait}}
	relay := client.Relay{Slot: slot.Of(keys[0]), Commands: read, Payer: c.payer}
	if len(read[0].Encoded) <= smallWait {
		items, err := c.readItems(ctx, cluster, relay, keys)
		if err != errTooBig {
			return items, err
		}
	}
	read[0].ReplyLimit, relay.Costly = 0, true
	var items []client.Item
	var err error = client.ErrBusy
	c.inTurn(ctx, c.gateway.largeWaits, func() { items, err = c.readItems(ctx, cluster, relay, keys) })
	return items, err
}

// readItems relays a CAS.GET of the keys.
func (c *caller) readItems(ctx context.Context, cluster *client.Client, relay client.Relay, keys []string) ([]client.Item, error) {
	// The call cannot be cancelled, so it is kept short. A wait that has time left reads again.
	deadline, _ := ctx.Deadline()
	call := &client.Call{Timeout: max(min(time.Until(deadline), time.Until(c.gateway.answerBy(time.Now()))), 1)}
	call.Relay(relay)
	var reply any
	var status mux.Status
	done := make(chan struct{})
	call.Done = func(*client.Call) {
		if call.Err == nil {
			reply, status = client.DecodeReply(call.Replies[0].Body), call.Replies[0].Status
		}
		close(done)
	}
	cluster.Start(call)
	<-done
	if call.Err != nil {
		return nil, call.Err
	}
	if refusal, refused := reply.(client.ServerError); refused {
		if status == mux.TooBig || status == mux.MustWait {
			return nil, errTooBig
		}
		return nil, refusal
	}
	return decodeItems(reply, keys)
}

func decodeItems(reply any, keys []string) ([]client.Item, error) {
	malformed := client.ServerError(errMalformed.String())
	pairs, _ := reply.([]any)
	if len(pairs) != len(keys) {
		return nil, malformed
	}
	items := make([]client.Item, len(keys))
	for i, key := range keys {
		pair, _ := pairs[i].([]any)
		if len(pair) != 2 {
			return nil, malformed
		}
		value, _ := pair[0].(string)
		version, _ := pair[1].(int64)
		items[i] = client.Item{Key: key, Value: []byte(value), Version: client.Version(version)}
	}
	return items, nil
}

// Wait implements resp.Upstream. Only the last read, which follows the wait, has the usual limit.
func (c *caller) Wait(ctx context.Context, end time.Time, seen []watch.Seen) ([]table.Entry, *wire.Error) {
	ctx, cancel := context.WithDeadline(ctx, end.Add(answerWithin))
	defer cancel()
	cluster, refusal := c.cluster(ctx)
	if refusal != nil {
		return nil, refusal
	}
	var uses admission.Footprint
	items := make([]client.Item, len(seen))
	for i, s := range seen {
		uses.Add(admission.Reads, []byte(s.Key))
		items[i] = client.Item{Key: s.Key, Version: client.Version(s.Version)}
	}
	// A long wait outlasts many writes that are in its way, so it tries for one command's time after another.
	for !c.passFence(uses, time.Now().Add(answerWithin)) {
		if ctx.Err() != nil || time.Now().After(end) {
			return nil, errFenced
		}
	}
	read := func(ctx context.Context, keys ...string) ([]client.Item, error) {
		return c.readForWait(ctx, cluster, keys)
	}
	items, err := cluster.WaitReading(ctx, time.Until(end), read, items...)
	if err != nil {
		return nil, failureOf(err)
	}
	var entries []table.Entry
	for _, item := range items {
		entries = append(entries, table.Entry{Value: item.Value, Version: table.Seq(item.Version)})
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
