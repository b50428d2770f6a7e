package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
)

func TestTheNodesOwnWorkWaitsBehindFewClients(t *testing.T) {
	const clients = 100
	var l lane
	var all sync.WaitGroup
	var started sync.WaitGroup
	served := 0
	l.lock()
	for range clients {
		started.Add(1)
		all.Go(func() {
			started.Done()
			l.lockForClient()
			served++
			time.Sleep(5 * time.Millisecond)
			l.mu.Unlock()
		})
	}
	started.Wait()
	runtime.Gosched()
	l.mu.Unlock()
	for range 5 {
		time.Sleep(time.Millisecond)
		l.lock()
		l.mu.Unlock()
	}
	l.lock()
	if served > clients/2 {
		t.Errorf("%d clients were served during six of the node's own steps", served)
	}
	l.mu.Unlock()
	all.Wait()
}

func TestALinkWaitsForABusyLaneOnceForManyMessagesOfBothKinds(t *testing.T) {
	const pairs, answerToAHail = 300, 21
	n := startFleet(t, 1).nodes[1]
	var payload []byte
	for range pairs {
		payload = (&core.Receipt{Tickets: 1}).Append(append(payload, answerToAHail))
	}
	var others sync.WaitGroup
	var turns atomic.Int64
	var over atomic.Bool
	for range 3 {
		others.Go(func() {
			for l := n.lanes[0]; !over.Load(); turns.Add(1) {
				l.lock()
				time.Sleep(2 * time.Millisecond)
				l.mu.Unlock()
			}
		})
	}
	for turns.Load() < 6 {
		time.Sleep(time.Millisecond)
	}
	n.receive(2, payload)
	if over.Store(true); turns.Load() > pairs {
		t.Errorf("others had %d turns at the lane during %d pairs of messages", turns.Load(), pairs)
	}
	others.Wait()
}
