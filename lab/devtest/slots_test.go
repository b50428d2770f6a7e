package devtest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
)

func TestPackagesShareTheSlotsAndSubtestsNeedNone(t *testing.T) {
	ports, err := devcluster.ReservePorts()
	Must(t, err)
	defer ports.Release()
	const count = 2
	packages := [3]slots{}
	for i := range packages {
		packages[i].firstPort, packages[i].count = ports.First, count
	}
	var running atomic.Int32
	var tests sync.WaitGroup
	for i := range 9 {
		tests.Go(func() {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				s := &packages[i%len(packages)]
				s.take(t)
				defer running.Add(-1)
				if n := running.Add(1); n > count {
					t.Errorf("%d tests run on %d slots", n, count)
				}
				t.Run("part", func(t *testing.T) {
					time.Sleep(20 * time.Millisecond) // The other slot is taken meanwhile.
					s.take(t)
				})
			})
		})
	}
	tests.Wait()
}
