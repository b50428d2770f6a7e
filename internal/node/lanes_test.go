package node

import (
	"runtime"
	"sync"
	"testing"
	"time"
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
