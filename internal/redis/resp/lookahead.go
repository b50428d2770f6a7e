package resp

import (
	"sync"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// lookahead is a few requests of a pipeline, parsed before any of them runs, so that the backend
// can load all their keys from memory at once.
type lookahead struct {
	requests []command.Args
	args     command.Args // of all the requests
	hints    []kv.Hint
	// hintsBefore is where the hints of each request begin, and then where the last one's end.
	hintsBefore [aheadRequests + 1]uint8
}

const aheadRequests, aheadArgs = 16, 256

// argBytes is what an argument's place in a list takes. That is four times the shortest argument.
const argBytes = 24

var lookaheads = sync.Pool{New: func() any { return &lookahead{args: make(command.Args, 0, aheadArgs)} }}

func newLookahead() *lookahead { return lookaheads.Get().(*lookahead) }

func (a *lookahead) reset() {
	clear(a.requests)
	clear(a.args)
	clear(a.hints)
	clear(a.hintsBefore[:])
	a.requests, a.args, a.hints = a.requests[:0], a.args[:0], a.hints[:0]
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
	for len(a.requests) < most {
		args, n, malformed := c.parser.Parse(input[size:], limits)
		if err = malformed; n == 0 {
			break
		}
		size += n
		c.activity.completed = true
		if len(args) > cap(a.args)-len(a.args) {
			a.requests = append(a.requests, args) // which last until the next Parse
			c.budget.memory.Owe(c.budget.account, &c.argsLoan, max(argBytes*cap(args)-allowance, 0))
			break
		} else if len(args) > 0 {
			a.args = append(a.args, args...)
			a.requests = append(a.requests, a.args[len(a.args)-len(args):len(a.args):len(a.args)])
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
	for i, args := range a.requests {
		a.hint(args, cluster.Ensembles, hasher)
		a.hintsBefore[i+1] = uint8(len(a.hints))
	}
	backend.Prefetch(a.hints)
}

func (a *lookahead) hintsOf(request int) []kv.Hint {
	return a.hints[a.hintsBefore[request]:a.hintsBefore[request+1]]
}

func (l *local) expect(hints []kv.Hint) { l.tx.Hints = hints }

// hint notes the first keys of a request, which has not been checked yet.
func (a *lookahead) hint(args command.Args, ensembles int, hasher kv.Hasher) {
	h := lookup(args[0])
	if h != nil && h.Name == "tutti.by" && len(args) > 3 {
		args, h = args[3:], lookup(args[3])
	}
	if h != nil && h.Name == "tutti.relay" && len(args) > 4 {
		n, _ := wire.ParseInt(args[3])
		args, h = args[4:4+min(max(n, 0), int64(len(args)-4))], lookup(args[4])
	}
	if h == nil || !h.Accepts(len(args)) {
		return
	}
	id, keys := quorum.EnsembleID(0), 0
	call := command.Call{Spec: h.Spec, Args: args}
	for key := range call.Keys() {
		if keys == 0 {
			id = quorum.EnsembleID(slot.Ensemble(slot.Of(key), ensembles))
		}
		a.hints = append(a.hints, hasher.Hint(id, key, h.Writes))
		if keys++; keys == kv.HintsPerRequest {
			break
		}
	}
}
