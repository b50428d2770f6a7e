package resp

import (
	"sync"
	"testing"
	"testing/synctest"
)

func TestAnErrandThatBlocksHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(*testing.T) {
		var c replyWriters
		var begun sync.WaitGroup
		errands := make([]errand, 100)
		begun.Add(len(errands))
		for i := range errands {
			errands[i].do = func() {
				begun.Done()
				begun.Wait()
			}
			c.start(&errands[i])
		}
		begun.Wait() // Otherwise this is a deadlock, which fails the test.
	})
}
