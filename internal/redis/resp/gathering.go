package resp

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// gathering lets the requests of connections that do not pipeline share a turn at a lane's lock, packets and a sync, as those
// of a pipeline do. Otherwise thousands of goroutines queue for one lock, and acknowledgements and syncs queue behind them.
type gathering struct {
	// lastAt is the ledger's time at which the latest lone request or party had been submitted.
	lastAt atomic.Int64
	// submitting counts those that the backend is being given just now.
	submitting atomic.Int32

	mu sync.Mutex
	// open is the party that may still be joined, or nil.
	open *submitBatch
}

// A submitBatch is requests of different connections that are submitted together.
type submitBatch struct {
	// requests is covered by the gathering's lock while the party is open.
	requests []*kv.Request
	once     sync.Once
}

const (
	// A request that comes within crowdGap of another's submission was ready to run meanwhile, so more are likely to be.
	crowdGap     = 30 * time.Microsecond
	largestParty = 32
)

// join is Backend.Submit for a lone request, or for none after some with More. In a crowd, that is put off until the
// goroutines that are ready have run. It then returns a party, which the connection must submit before it runs anything else.
func (g *gathering) join(s *Server, lone []*kv.Request) *submitBatch {
	g.mu.Lock()
	if g.open == nil && !g.crowded(s) {
		g.mu.Unlock()
		g.handOver(s, lone)
		return nil
	}
	if g.open == nil {
		p := &submitBatch{requests: make([]*kv.Request, 0, largestParty)}
		g.open = p
		go func() {
			runtime.Gosched()
			g.submit(s, p)
		}()
	}
	p := g.open
	p.requests = append(p.requests, lone...)
	full := len(p.requests) == largestParty
	if full {
		g.open = nil
	}
	g.mu.Unlock()
	if full {
		g.submit(s, p)
	}
	return p
}

// submit returns when the party has been submitted, by whichever goroutine came first.
func (g *gathering) submit(s *Server, p *submitBatch) {
	p.once.Do(func() {
		g.mu.Lock()
		if g.open == p {
			g.open = nil
		}
		g.mu.Unlock()
		g.handOver(s, p.requests)
		p.requests = nil
	})
}

func (g *gathering) handOver(s *Server, requests []*kv.Request) {
	g.submitting.Add(1)
	s.Backend.Submit(requests)
	g.lastAt.Store(int64(s.Ledger.Now()))
	g.submitting.Add(-1)
}

func (g *gathering) crowded(s *Server) bool {
	return g.submitting.Load() > 0 || s.Ledger.Now()-time.Duration(g.lastAt.Load()) < crowdGap
}
