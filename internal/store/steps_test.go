package store

import (
	"runtime"
	"sync/atomic"
	"testing"
)

// halfCopied looks at memory that is being written, on purpose.
//
//go:norace
func halfCopied(b []byte) bool { return b[0] != b[len(b)-1] }

// On one processor, another goroutine can see half of a copy only if the copy can be interrupted.
func TestALongCopyDoesNotHoldUpTheProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	changes := make([]byte, 32<<20)
	changes[0], changes[len(changes)-1] = 1, 1
	buffer := make([]byte, len(changes))
	var stop atomic.Bool
	var copies atomic.Int64
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for !stop.Load() {
			buffer[0], buffer[len(buffer)-1] = 0, 0
			(&Batch{bytes: changes}).copyTo(buffer)
			copies.Add(1)
		}
	}()
	seen := false
	for !seen && copies.Load() < 500 {
		runtime.Gosched()
		seen = halfCopied(buffer)
	}
	stop.Store(true)
	<-stopped
	if !seen {
		t.Error("no other goroutine ever ran during a copy")
	}
}
