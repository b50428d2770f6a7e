package gateway

import (
	"context"
	"errors"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// UseGroup implements resp.Upstream.
func (c *caller) UseGroup(ctx context.Context, feedName, name string, use func(*consumer.Group) error) *wire.Error {
	dialling, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	cluster, refusal := c.cluster(dialling)
	if refusal != nil {
		return refusal
	}
	err := use(cluster.Group(feedName, name).Shared())
	fault, isFault := errors.AsType[feed.Fault](err)
	switch {
	case err == nil:
		return nil
	case isFault:
		return &wire.Error{Code: wire.Custom, Text: fault.Error()}
	case lastingError(err) != nil && !errors.Is(err, client.ErrClosed):
		return lastingError(err)
	case errors.Is(err, consumer.ErrUnknown):
		return wire.Errorf(wire.Timeout, "%v", consumer.ErrUnknown)
	case errors.Is(err, consumer.ErrSilent):
		return wire.Errorf(wire.ClusterDown, "%v", consumer.ErrSilent)
	}
	return notApplied(err)
}
