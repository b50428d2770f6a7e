package admin

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/rpc"
)

func TestUploadsThatHaveStalledAreSentAgainOneAtATime(t *testing.T) {
	t.Parallel()
	var answer *map[string]any
	at := fakeNode(t, &answer)
	leaders := &Leaders{Leaders: []int{0}}
	leaders.Nodes = append(leaders.Nodes, at)
	transfer := &Transfer{Leaders: leaders, latest: leaders, client: clientOf(t, at)}
	var sending atomic.Int32
	var uploads sync.WaitGroup
	for range 8 {
		uploads.Go(func() {
			first := true
			err := transfer.withLeader(t.Context(), 0, stallTimeout, func(ctx context.Context, _ string) error {
				if first {
					first = false
					<-ctx.Done()
					return ctx.Err()
				}
				defer sending.Add(-1)
				if sending.Add(1) > 1 {
					t.Error("two uploads share the link again")
				}
				time.Sleep(50 * time.Millisecond)
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	uploads.Wait()
}

// On a link that limits each connection, uploads that take turns too soon only lose time.
func TestUploadsThatHaveStalledOnceAreSentAgainTogether(t *testing.T) {
	t.Parallel()
	const batches = 8
	var answer *map[string]any
	at := fakeNode(t, &answer)
	leaders := &Leaders{Leaders: []int{0}}
	leaders.Nodes = append(leaders.Nodes, at)
	transfer := &Transfer{Leaders: leaders, latest: leaders, client: clientOf(t, at), caller: rpc.NewCaller(nil)}
	defer transfer.caller.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Every try stalls, until all the uploads are in their second.
	type triesKey struct{}
	var again atomic.Int32
	transfer.caller.Before = func(try context.Context, _ string) {
		tries := try.Value(triesKey{}).(*int)
		if *tries++; *tries == 2 && again.Add(1) == batches {
			cancel()
		}
		if <-try.Done(); *tries == 2 && ctx.Err() == nil {
			t.Error("an upload had its second try without the others")
			cancel()
		}
	}
	var uploads sync.WaitGroup
	for range batches {
		uploads.Go(func() { _ = transfer.Import(context.WithValue(ctx, triesKey{}, new(int)), 0, nil) })
	}
	uploads.Wait()
}

func TestAnUploadThatKeepsArrivingIsNotSentAgain(t *testing.T) {
	t.Parallel()
	var tries atomic.Int32
	at := serving(t, rpc.Rationed(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if tries.Add(1) > 1 {
			return
		}
		for range 20 {
			time.Sleep(stallTimeout / 15)
			_, _ = r.Body.Read(make([]byte, 1))
		}
	})).ServeHTTP)
	leaders := &Leaders{Leaders: []int{0}}
	leaders.Nodes = append(leaders.Nodes, at)
	transfer := &Transfer{Leaders: leaders, latest: leaders, client: clientOf(t, at), caller: rpc.NewCaller(nil)}
	defer transfer.caller.Close()
	if err := transfer.Import(t.Context(), 0, nil); err != nil || tries.Load() != 1 {
		t.Errorf("after %d calls: %v", tries.Load(), err)
	}
}
