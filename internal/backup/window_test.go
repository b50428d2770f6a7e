package backup

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/kv"
)

// A sender throws away a batch that has had no answer for three seconds.
func TestALoadSendsNoMoreAtOnceThanItsLinkCarries(t *testing.T) {
	dir, _ := save(t, 400, kv.MaxValueBytes/2)
	b, err := Open(t.Context(), dir)
	must(t, err)
	load := func(ensembles int, perByte time.Duration) (longest time.Duration, mostAtOnce int) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			linkFree, atOnce := time.Now(), 0
			must(t, b.Load(t.Context(), ensembles, func(_ context.Context, _ int, entries []byte) error {
				mu.Lock()
				defer mu.Unlock()
				queued := max(time.Until(linkFree), 0) + time.Duration(len(entries))*perByte
				linkFree, atOnce = time.Now().Add(queued), atOnce+1
				takes := queued + 50*time.Millisecond
				longest, mostAtOnce = max(longest, takes), max(mostAtOnce, atOnce)
				mu.Unlock()
				time.Sleep(takes)
				mu.Lock()
				atOnce--
				return nil
			}, func(int) {}))
		})
		return longest, mostAtOnce
	}
	for _, ensembles := range []int{1, 64, 4096} {
		if longest, _ := load(ensembles, time.Microsecond); longest >= 3*time.Second {
			t.Errorf("with %d ensembles and 8 Mbit/s, a batch takes %v", ensembles, longest)
		}
	}
	if _, most := load(64, time.Nanosecond); most < parallelBatches/2 {
		t.Errorf("a fast link is given only %d batches at once", most)
	}
}
