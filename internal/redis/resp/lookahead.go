package resp

import (
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// lookahead is a few requests of a pipeline, parsed and resolved before any of them runs, so that the backend
// can load all their keys from memory at once.
type lookahead struct {
	requests []parsed
	// These are of all the requests, which point into them.
	args    command.Args
	hints   []table.Hint
	lookups []table.Lookup
	sought  []table.Sought
	// outdated has the slots whose lookups may no longer be used.
	outdated slotSet
}

// parsed is a request, with what can be known of it without its connection's state.
type parsed struct {
	args command.Args
	// call is the command inside any TUTTI.BY, or the first inside a TUTTI.RELAY. Its Spec is nil unless that
	// exists, and accepts its arguments. Otherwise slot and refusal are what handler.slotOf returns.
	call    command.Call
	slot    int
	refusal *wire.Error
	// At most one of hints and lookup is set.
	hints  []table.Hint
	lookup *table.Lookup
	// alone is set if call is all that the request runs, and is one of package command's.
	alone bool
	// listing is that of call, or zero unless the call's reply is all of the request's. That reply is free up to a
	// length of replyRoom. If it is relayed, then resp3 says in which protocol.
	listing        command.Listing
	relayed, resp3 bool
	replyRoom      int
	// weight is how many requests it stands for, if it has been sampled.
	weight int32
}

// resolve fills in all but the hints and the lookup.
func (p *parsed) resolve(args command.Args) {
	p.args, p.replyRoom = args, freeReadBytes
	h, alone, bare := lookup(args[0]), true, true
	if h == byHandler && len(args) > 3 {
		args, h, bare = args[3:], lookup(args[3]), false
	}
	if h == relayHandler && len(args) > 4 {
		limit, _ := wire.ParseInt(args[2])
		n, _ := wire.ParseInt(args[3])
		p.relayed, p.resp3, p.replyRoom = true, string(args[1]) == "3", int(min(limit, freeReadBytes))
		alone, bare = n == int64(len(args)-4), bare && (p.resp3 || string(args[1]) == "2")
		args, h = args[4:4+min(max(n, 0), int64(len(args)-4))], lookup(args[4])
	}
	if h == nil || !h.Accepts(len(args)) {
		return
	}
	p.call.Spec, p.call.Args = h.Spec, args
	p.slot, p.refusal = h.slotOf(&p.call)
	p.alone = alone && h.run == nil && !p.call.HasScript()
	if alone && bare {
		p.listing = h.listing
	}
}

func (p *parsed) hasKeys() bool {
	return p.call.Spec != nil && p.refusal == nil && p.slot != command.NoSlot
}

// plain reports whether the request concerns nothing but the keys of its slot.
func (p *parsed) plain() bool { return p.alone && p.hasKeys() }

// holds reports whether args are the very arguments of p's call. p may be nil.
func (p *parsed) holds(args command.Args) bool {
	return p != nil && len(args) == len(p.call.Args) && &args[0] == &p.call.Args[0]
}

const aheadRequests, aheadArgs = 32, 256

// argBytes is what an argument's place in a list takes. That is four times the shortest argument.
const argBytes = 24

var lookaheads = sync.Pool{New: func() any {
	return &lookahead{requests: make([]parsed, 0, aheadRequests), args: make(command.Args, 0, aheadArgs),
		lookups: make([]table.Lookup, 0, aheadRequests), sought: make([]table.Sought, 0, aheadArgs)}
}}

func newLookahead() *lookahead { return lookaheads.Get().(*lookahead) }

func (a *lookahead) reset() {
	clear(a.requests)
	clear(a.args)
	clear(a.hints)
	clear(a.lookups)
	clear(a.sought)
	*a = lookahead{requests: a.requests[:0], args: a.args[:0], hints: a.hints[:0], lookups: a.lookups[:0], sought: a.sought[:0]}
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
	if len(a.requests) > 0 {
		c.card.sampling.pass(c, a.requests)
		c.executor.prepare(a)
	}
	return size, err
}
