//go:build clients

package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/address"
	"github.com/brightgate/tutti/internal/knownbug"
	"github.com/brightgate/tutti/internal/rpc"
)

// A batch needs 1.3 s of the link. The one whose turn it is still shares that with the first tries of later ones.
// This takes over a minute, so it has the build tag of the slow tests.
func TestKnownR18ARestoreOverAVerySlowLinkFails(t *testing.T) {
	const senders, needs, step, nodeWaits = 32, 1300 * time.Millisecond, 100 * time.Millisecond, 30 * time.Second
	var answer *map[string]any
	at := fakeNode(t, &answer)
	leaders := &Leaders{Leaders: []int{0}, Nodes: []address.Address{at}}
	transfer := &Transfer{Leaders: leaders, latest: leaders, client: clientOf(t, at)}
	var sending atomic.Int64
	upload := func(ctx context.Context, _ string, _ func()) error {
		sending.Add(1)
		defer sending.Add(-1)
		for left, began := needs, time.Now(); left > 0; left -= step / time.Duration(sending.Load()) {
			time.Sleep(step)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if time.Since(began) > nodeWaits {
				return rpc.Refuse("malformed request: i/o timeout")
			}
		}
		return nil
	}
	uploads, ctx := errgroup.WithContext(t.Context())
	uploads.SetLimit(senders)
	for range 2 * senders {
		uploads.Go(func() error { return transfer.withLeader(ctx, 0, sharedStall, upload) })
	}
	knownbug.Allow(t, "R18", uploads.Wait())
}
