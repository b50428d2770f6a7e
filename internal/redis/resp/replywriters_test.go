package resp

import (
	"sync"
	"testing"
	"testing/synctest"
)

func TestATaskThatBlocksHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(*testing.T) {
		var c replyWriters
		var begun sync.WaitGroup
		tasks := make([]task, 100)
		begun.Add(len(tasks))
		for i := range tasks {
			tasks[i].do = func() {
				begun.Done()
				begun.Wait()
			}
			c.start(&tasks[i])
		}
		begun.Wait() // Otherwise this is a deadlock, which fails the test.
	})
}
