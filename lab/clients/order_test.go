package clients

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestAPipelineKeepsItsOrderWhileLeadersChange(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	for _, library := range buyerLibraries {
		for _, kind := range kinds {
			if !library.refusedMap(kind) {
				t.Run(library.name+" "+kind, func(t *testing.T) { testOrder(t, newStall(t, library, kind)) })
			}
		}
	}
}

func testOrder(t *testing.T, s *stall) {
	key := s.open()
	s.must("browse", "-", key)
	var mu sync.Mutex
	applied := map[string][]int{}
	for _, n := range s.nodes {
		n.with(func() {
			n.slowness = time.Millisecond // Each pipeline then meets handovers.
			n.applied = func(e table.Entry) {
				mu.Lock()
				defer mu.Unlock()
				number, _ := strconv.Atoi(string(e.Value))
				applied[string(e.Key)] = append(applied[string(e.Key)], number)
			}
		})
	}
	// On a busy machine a command may run out of time, and be refused. The others must keep their order even then.
	for try, whole := 0, 0; whole < 5; try++ {
		var handovers sync.WaitGroup
		handovers.Go(func() {
			for range 5 {
				time.Sleep(15 * time.Millisecond)
				s.handOver()
			}
		})
		_, err := s.step("fill", "-", key+strconv.Itoa(try))
		handovers.Wait()
		mu.Lock()
		order := slices.Clone(applied[key+strconv.Itoa(try)])
		mu.Unlock()
		switch {
		case !slices.IsSorted(order) || len(slices.Compact(slices.Clone(order))) < len(order):
			t.Fatalf("with the result %v, the writes applied in the order %v", err, order)
		case len(order) == fillWrites:
			whole++
		case try > 20:
			t.Fatalf("%d writes applied: %v", len(order), err)
		}
	}
}
