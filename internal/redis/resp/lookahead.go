package resp

import (
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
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
	// frame is zero unless it came in one. Then args is nil if it is not to be run, and refusal says why.
	frame mux.Request
	// call has a Spec if the command exists, and accepts its arguments. Then slot and refusal are what handler.slotOf returns.
	call    command.Call
	slot    int
	refusal *wire.Error
	// At most one of hints and lookup is set.
	hints  []table.Hint
	lookup *table.Lookup
	// alone is set if call is all that the request runs, and is one of package command's.
	alone bool
	// listing is that of call, or zero if the request must take the ordinary path.
	listing command.Listing
	// weight is how many requests it stands for, if it has been sampled.
	weight int32
}

// resolve fills in all but the hints and the lookup.
func (p *parsed) resolve(args command.Args) {
	p.args = args
	h := lookup(args[0])
	if h == nil || !h.Accepts(len(args)) {
		return
	}
	p.call.Spec, p.call.Args = h.Spec, args
	p.slot, p.refusal = h.slotOf(&p.call)
	p.alone, p.listing = h.run == nil && !p.call.HasScript(), h.listing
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

// next returns the next place, which reset has cleared.
func (a *lookahead) next() *parsed {
	a.requests = a.requests[:len(a.requests)+1]
	return &a.requests[len(a.requests)-1]
}

// dropLast undoes next.
func (a *lookahead) dropLast() {
	last := len(a.requests) - 1
	a.requests[last], a.requests = parsed{}, a.requests[:last]
}

// keep resolves a request whose arguments the parser has just given, and reports whether there is room for another.
func (c *conn) keep(a *lookahead, p *parsed, args command.Args) (room bool) {
	if len(args) > cap(a.args)-len(a.args) {
		p.resolve(args) // which last until the next Parse
		c.budget.Memory.Owe(c.budget.Account, &c.argsLoan, max(argBytes*cap(args)-budget.Allowance, 0))
		return false
	}
	a.args = append(a.args, args...)
	p.resolve(slices.Clip(a.args[len(a.args)-len(args):]))
	return true
}

func (a *lookahead) free() {
	a.reset()
	lookaheads.Put(a)
}

// parseAhead fills a with the requests that come before any error, and returns their size.
func (c *conn) parseAhead(a *lookahead, input []byte) (size int, err *wire.Error) {
	a.reset()
	if c.frames != nil {
		size, err = c.parseFrames(a, input)
	} else {
		size, err = c.parseCommands(a, input)
	}
	if len(a.requests) > 0 && len(input) == len(c.input) && c.forwarder != nil && c.signs.silent() {
		if c.quitting = !c.noteRequests(a.requests, size == len(input) && !c.hasMore); c.quitting {
			a.reset()
		}
	}
	if len(a.requests) > 0 {
		c.hasMore = size < len(input)
		c.profile.sampling.pass(c, a.requests)
		c.executor.prepare(a)
	}
	return size, err
}

func (c *conn) parseCommands(a *lookahead, input []byte) (size int, err *wire.Error) {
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
		if len(args) > 0 && !c.keep(a, a.next(), args) {
			break
		}
	}
	return size, err
}
