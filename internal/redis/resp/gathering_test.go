package resp

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// lockedLane keeps every submission waiting until it is unlocked.
type lockedLane struct {
	*fakeNode
	entered, unlocked chan struct{}
}

func (n *lockedLane) Submit(requests []*kv.Request) {
	select {
	case n.entered <- struct{}{}:
		<-n.unlocked
	case <-n.unlocked:
	}
	n.fakeNode.Submit(requests)
}

func TestNoRequestOvertakesOneThatWasLeftToAParty(t *testing.T) {
	t.Parallel()
	node := &lockedLane{newFakeNode(), make(chan struct{}), make(chan struct{})}
	f := &fixture{t: t, Server: NewServer(Config{Backend: node})}
	defer f.Shutdown(t.Context())
	first, second := f.dialFrom(1), f.dialFrom(1)
	defer first.Close()
	defer second.Close()
	first.send("SET a 1")
	<-node.entered
	second.send("SET b 2")
	<-node.entered
	time.AfterFunc(50*time.Millisecond, func() { close(node.unlocked) })
	second.send("GET b")
	first.expect("OK")
	second.expect("OK")
	second.expect("2")
}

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
