package fair

import (
	"os"
	"sync"
)

// Go asks the kernel for input only when a processor has nothing to run, and otherwise every 10 ms. So beside
// goroutines that are always ready, even ones that yield, a request or a peer's message waits that long to be seen.

// poller is a pipe, whose input arrives together with that of the sockets.
type poller struct {
	// mu keeps the pipe empty between calls of await.
	mu      sync.Mutex
	out, in *os.File
}

// thePoller serves the whole process, as Go's own does.
var thePoller = sync.OnceValue(func() *poller {
	out, in, err := os.Pipe()
	if err != nil {
		panic("fair: cannot open a pipe: " + err.Error())
	}
	return &poller{out: out, in: in}
})

// await returns once Go has asked the kernel for input, and so has woken every goroutine that had some.
func (p *poller) await() {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Nothing here can fail, since the pipe is never closed or full.
	var b [1]byte
	raw, _ := p.out.SyscallConn()
	written := false
	// An ordinary read would find the byte without waiting.
	raw.Read(func(uintptr) (done bool) {
		if done = written; !done {
			p.in.Write(b[:])
			written = true
		}
		return done
	})
	p.out.Read(b[:])
}
