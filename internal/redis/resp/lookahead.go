package resp

import (
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// lookahead is a few requests of a pipeline, parsed and resolved before any of them runs, so that the backend
// can load all their keys from memory at once.
type lookahead struct {
	requests []parsed
	args     command.Args // of all the requests
	hints    []kv.Hint    // of all the requests
}

// parsed is a request, with what can be known of it without its connection's state.
type parsed struct {
	args command.Args
	// call is the command inside any TUTTI.BY, or the first inside a TUTTI.RELAY. Its Spec is nil unless that
	// exists, and accepts its arguments. Otherwise slot and refusal are what handler.slotOf returns.
	call    command.Call
	slot    int
	refusal *wire.Error
	hints   []kv.Hint
}

// resolve fills in all but the hints.
func (p *parsed) resolve(args command.Args) {
	p.args = args
	h := lookup(args[0])
	if h != nil && h.Name == "tutti.by" && len(args) > 3 {
		args, h = args[3:], lookup(args[3])
	}
	if h != nil && h.Name == "tutti.relay" && len(args) > 4 {
		n, _ := wire.ParseInt(args[3])
		args, h = args[4:4+min(max(n, 0), int64(len(args)-4))], lookup(args[4])
	}
	if h != nil && h.Accepts(len(args)) {
		p.call = command.Call{Spec: h.Spec, Args: args}
		p.slot, p.refusal = h.slotOf(&p.call)
	}
}

// holds reports whether args are the very arguments of p's call. p may be nil.
func (p *parsed) holds(args command.Args) bool {
	return p != nil && len(args) == len(p.call.Args) && &args[0] == &p.call.Args[0]
}

const aheadRequests, aheadArgs = 16, 256

// argBytes is what an argument's place in a list takes. That is four times the shortest argument.
const argBytes = 24

var lookaheads = sync.Pool{New: func() any {
	return &lookahead{requests: make([]parsed, 0, aheadRequests), args: make(command.Args, 0, aheadArgs)}
}}

func newLookahead() *lookahead { return lookaheads.Get().(*lookahead) }

func (a *lookahead) reset() {
	clear(a.requests)
	clear(a.args)
	clear(a.hints)
	a.requests, a.args, a.hints = a.requests[:0], a.args[:0], a.hints[:0]
}

// add resolves a request in the next place, which reset has cleared.
func (a *lookahead) add(args command.Args) {
	a.requests = a.requests[:len(a.requests)+1]
	a.requests[len(a.requests)-1].resolve(args)
}

func (a *lookahead) free() {
	a.reset()
	lookaheads.Put(a)
}

// parseAhead fills a with the requests that come before any error, and returns their size.
func (c *conn) parseAhead(a *lookahead, input []byte) (size int, err *wire.Error) {
	a.reset()
	limits, most := memberLimits, aheadRequests
	if c.role == auth.None {
		limits, most = strangerLimits, 1 // It may be AUTH, which changes the limits.
	}
	// Blank requests count too, or a buffer full of them would be parsed without a turn.
	for range most {
		args, n, malformed := c.parser.Parse(input[size:], limits)
		if err = malformed; n == 0 {
			break
		}
		size += n
		c.activity.completed = true
		if len(args) > cap(a.args)-len(a.args) {
			a.add(args) // which last until the next Parse
			c.budget.memory.Owe(c.budget.account, &c.argsLoan, max(argBytes*cap(args)-allowance, 0))
			break
		} else if len(args) > 0 {
			a.args = append(a.args, args...)
			a.add(slices.Clip(a.args[len(a.args)-len(args):]))
		}
	}
	if len(a.requests) > 1 {
		c.executor.prefetch(a)
	}
	return size, err
}

func (l *local) prefetch(a *lookahead) {
	backend := l.conn.server.Backend
	cluster := backend.Meta().Cluster
	hasher := kv.NewHasher(cluster.Secret)
	for i := range a.requests {
		p := &a.requests[i]
		if p.call.Spec == nil || p.refusal != nil || p.slot == command.NoSlot {
			continue
		}
		id, first := quorum.EnsembleID(slot.Ensemble(p.slot, cluster.Ensembles)), len(a.hints)
		for key := range p.call.Keys() {
			a.hints = append(a.hints, hasher.Hint(id, key, p.call.Spec.Writes))
			if len(a.hints) == first+kv.HintsPerRequest {
				break
			}
		}
		p.hints = a.hints[first:]
	}
	backend.Prefetch(a.hints)
}
