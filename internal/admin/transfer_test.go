package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
			err := transfer.withLeader(t.Context(), 0, true, func(ctx context.Context, _ string, _ func()) error {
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
