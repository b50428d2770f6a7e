package resp

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/describe"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/streams"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// handler is a command as the server sees it.
type handler struct {
	*command.Spec
	// run is nil for the commands that package command runs. It writes one reply or returns
	// an error.
	run   runFunc
	flags flags
	// listing is that of Spec.
	listing command.Listing
}

type runFunc func(c *conn, args command.Args) *wire.Error

// The functions below give a command only the part of the connection that it needs. Whatever is given
// the output must not wait, since the connection then starts a new one.

func onOutput(run func(*wire.Output, command.Args) *wire.Error) runFunc {
	return func(c *conn, args command.Args) *wire.Error { return run(c.out, args) }
}

func onServer(run func(*Server, *wire.Output, command.Args) *wire.Error) runFunc {
	return func(c *conn, args command.Args) *wire.Error { return run(c.server, c.out, args) }
}

// onNode is for nodesOnly commands, which check lets through only where the executor is local.
func onNode(run func(*local, command.Args) *wire.Error) runFunc {
	return func(c *conn, args command.Args) *wire.Error { return run(c.local, args) }
}

// onGateway is for gatewaysOnly commands, which check lets through only where the executor is a forwarder.
func onGateway(run func(*forwarder, command.Args) *wire.Error) runFunc {
	return func(c *conn, args command.Args) *wire.Error { return run(c.forwarder, args) }
}

// onGroups is for the gatewaysOnly commands of package streams.
func onGroups(run func(*streams.Session, command.Args) *wire.Error) runFunc {
	return func(c *conn, args command.Args) *wire.Error { return run(&c.forwarder.streams, args) }
}

// onStream is for streamsOnly commands, which check lets through only if there is a stream.
func onStream(run func(*stream, command.Args) *wire.Error) runFunc {
	return func(c *conn, args command.Args) *wire.Error { return run(c.stream, args) }
}

type flags uint16

const (
	// public commands need no credentials.
	public flags = 1 << iota
	// immediate commands run at once even after MULTI.
	immediate
	// nodesOnly commands are for the Go client, and so not served by a gateway.
	nodesOnly
	// gatewaysOnly commands need the whole cluster, and so are not served by a node.
	gatewaysOnly
	// greetless commands concern no key, and a node serves them to callers that have not sent TUTTI.HELLO.
	greetless
	// stateful commands change their connection, and so may not come in a frame.
	stateful
	// streamsOnly commands follow TUTTI.STREAM, and no others may.
	streamsOnly
	// lua commands run a script.
	lua
	// onFeed commands have a Key.
	onFeed
)

// queueable reports whether the command may be part of a transaction.
func (h *handler) queueable() bool {
	return h.run == nil && h.flags&nodesOnly == 0
}

// slotOf checks the keys and sizes of a call that h accepts, and returns its slot.
func (h *handler) slotOf(call *command.Call) (int, *wire.Error) {
	if h.flags&lua != 0 {
		return scriptSlot(call)
	}
	return call.Slot()
}

// handlers is filled by init because some of them refer to it.
var (
	handlers     = make(map[string]*handler)
	described    = make(describe.Commands)
	watchHandler *handler
)

func init() {
	for _, spec := range command.All {
		handlers[spec.Name] = &handler{Spec: spec, listing: spec.Listing()}
		if spec.IsStep() {
			handlers[spec.Name].flags = nodesOnly
		}
	}
	for _, spec := range command.Scripts {
		handlers[spec.Name] = &handler{Spec: spec, flags: lua}
	}
	add := func(name string, arity int, run runFunc, f flags) {
		handlers[name] = &handler{Spec: &command.Spec{Name: name, Arity: arity}, run: run, flags: f}
	}
	handlers["ping"].flags, handlers["echo"].flags = greetless, greetless
	add("hello", -1, (*conn).hello, public|greetless|stateful)
	add("auth", -2, (*conn).auth, public|greetless|stateful)
	add("quit", -1, (*conn).quit, public|immediate|greetless|stateful)
	add("reset", 1, (*conn).reset, public|immediate|greetless|stateful)
	add("client", -2, serveClient, greetless|stateful)
	add("acl", -2, serveACL, greetless)
	add("select", 2, onOutput(selectDatabase), greetless)
	add("readonly", 1, (*conn).readOnly, greetless|stateful)
	add("readwrite", 1, onOutput(agree), gatewaysOnly)
	add("asking", 1, onOutput(agree), gatewaysOnly)

	add("command", -1, describeCommands, greetless)
	add("info", -1, serveInfo, greetless)
	add("slowlog", -2, serveSlowLog, greetless)
	add("config", -2, onOutput(describe.Config), greetless)
	add("role", 1, onOutput(describe.Role), greetless)
	add("time", 1, tellTime, greetless)
	add("cluster", -2, (*conn).cluster, greetless)
	add("scan", -2, onGateway((*forwarder).scan), gatewaysOnly)
	add("dbsize", 1, onGateway((*forwarder).dbsize), gatewaysOnly)
	add("flushall", -1, onGateway((*forwarder).flushAll), gatewaysOnly)
	add("flushdb", -1, onGateway((*forwarder).flushAll), gatewaysOnly)
	add("script", -2, (*conn).script, 0)

	add("multi", 1, (*conn).begin, immediate|stateful)
	add("exec", 1, (*conn).exec, immediate|stateful)
	add("discard", 1, (*conn).discard, immediate|stateful)
	add("watch", -2, (*conn).refuseWatch, immediate|stateful)
	watchHandler = handlers["watch"]
	watchHandler.Keys = command.Keys{First: 1, Last: -1, Step: 1}

	add("cas.wait", -4, onGateway((*forwarder).wait), gatewaysOnly)
	handlers["cas.wait"].Keys = command.Keys{First: 2, Last: -2, Step: 2}
	add("subscribe", -2, onGateway((*forwarder).subscribe), gatewaysOnly)
	add("unsubscribe", -1, (*conn).unsubscribe, gatewaysOnly)
	add("punsubscribe", -1, (*conn).unsubscribeFromNothing, gatewaysOnly)
	add("sunsubscribe", -1, (*conn).unsubscribeFromNothing, gatewaysOnly)
	add("tutti.stream", 2, onNode((*local).openStream), nodesOnly|stateful)
	add("tutti.watch", -2, onStream((*stream).watchEnsembles), nodesOnly|streamsOnly)
	add("tutti.await", -4, onStream((*stream).await), nodesOnly|streamsOnly)
	handlers["tutti.await"].Keys = handlers["cas.wait"].Keys
	add("tutti.cancel", 2, onStream((*stream).cancelWait), nodesOnly|streamsOnly)
	add("tutti.positions", 1, onStream((*stream).askPositions), nodesOnly|streamsOnly)
	add("tutti.token", 2, onStream((*stream).setToken), nodesOnly|streamsOnly)

	add("xgroup", -2, onGroups((*streams.Session).XGroup), gatewaysOnly|onFeed)
	add("xreadgroup", -7, onGroups((*streams.Session).XReadGroup), gatewaysOnly|onFeed)
	add("xack", -4, onGroups((*streams.Session).XAck), gatewaysOnly|onFeed)
	add("xpending", -3, onGroups((*streams.Session).XPending), gatewaysOnly|onFeed)
	add("xautoclaim", -6, onGroups((*streams.Session).XAutoClaim), gatewaysOnly|onFeed)
	add("xclaim", -6, onGroups((*streams.Session).XClaim), gatewaysOnly|onFeed)
	add(feed.QuestionCommand, 2, onNode((*local).answerQuestion), nodesOnly)
	add(feed.OrderCommand, 2, onNode((*local).carryOutOrder), nodesOnly)

	add("tutti.clock", 1, onNode((*local).clock), nodesOnly)
	add("tutti.hello", -4, onNode((*local).greet), nodesOnly|public|greetless|stateful)
	add("tutti.replay", 1, onNode((*local).replay), nodesOnly|stateful)
	add("tutti.frames", 1, onNode((*local).askForFrames), nodesOnly|stateful)
	add("tutti.map", -1, onServer((*Server).tellMap), nodesOnly)
	add("tutti.peers", 2, onServer((*Server).peers), nodesOnly)
	add("tutti.crowd", 1, onServer((*Server).tellCrowd), nodesOnly)
	add("tutti.group", 2, onNode((*local).joinGroup), nodesOnly|stateful)
	add("tutti.role", 1, tellRole, nodesOnly)
	add("tutti.exec", -3, onNode((*local).execRelayed), nodesOnly)
	add(basket.TellCommand, -4, onNode((*local).takeNotices), nodesOnly)
	add("tutti.count", 2, onNode((*local).countEnsemble), nodesOnly)
	add("tutti.scan", -2, onNode((*local).scanEnsemble), nodesOnly)
	add("tutti.flush", 2, onNode(flushPage), nodesOnly)
	for _, name := range []string{"flushall", "flushdb", "tutti.flush"} {
		handlers[name].Writes = true
	}
	add("tutti.tunnel", 2, onNode((*local).openTunnel), nodesOnly|stateful)
	add("tutti.tunnelled", 1, onNode((*local).markTunnelled), nodesOnly|public|greetless|stateful)
	for _, name := range slices.Sorted(maps.Keys(handlers)) {
		h := handlers[name]
		register(h)
		described[name] = &describe.Command{Spec: h.Spec, OnKeys: h.run == nil, Public: h.flags&public != 0, RunsScript: h.flags&lua != 0, OnFeed: h.flags&onFeed != 0}
	}
}

var (
	errNoAuth  = wire.Errorf(wire.NoAuth, "Authentication required.")
	errCaching = wire.Errorf(wire.Err, "Tutti does not support client-side caching, since a cached read can be stale")
)

// handle answers one request of a lookahead, or submits it. Every request passes here once, with its command and slot known.
func (c *conn) handle(a *lookahead, p *parsed) {
	if p.lookup != nil && c.local.answerLookup(a, p) {
		return
	}
	c.parsed = p
	caching := c.caching
	c.answer(p.args)
	c.parsed = nil
	if caching && !c.inMulti() {
		c.caching = false
	}
}

// answer answers or submits one command.
func (c *conn) answer(args command.Args) {
	if c.budget.Member.Step() {
		c.takeTurn(shortLine)
	}
	c.kind, c.queued = monitor.Other, false
	if err := c.dispatch(args); err != nil {
		if err.Verdict() == wire.Passing {
			c.terms.Break()
		}
		c.fail(err)
	}
	if !c.queued {
		c.answered[c.kind]++
	}
}

func (c *conn) dispatch(args command.Args) *wire.Error {
	h := lookup(args[0])
	if h == nil || h.flags&lua == 0 {
		c.keptTurn.Release()
	}
	slot, err := c.check(h, args)
	c.slot = slot
	switch {
	case err != nil:
		if !c.server.isNode() && err.Code == wire.CrossSlot && h.MaySpan() && !c.inMulti() {
			return c.forwarder.span()
		}
		if c.inMulti() {
			c.multi.fail()
		}
		return err
	case c.inMulti() && h.flags&immediate == 0:
		return c.queue(h, slot)
	case h.run != nil:
		return h.run(c, args)
	case len(c.subscriptions) > 0 && !c.resp3:
		return pingSubscribed(c.out, args) // No other such command passes the check.
	}
	return c.runCall(slot)
}

// check makes a request the call in hand, and returns its slot unless it may not run.
func (c *conn) check(h *handler, args command.Args) (slot int, err *wire.Error) {
	c.call.Spec = nil // The wording of a refusal goes by it.
	switch {
	case c.local != nil && !c.greeted && isOwnCommand(args[0]) && (h == nil || h.flags&greetless == 0):
		c.quitting = true
		return 0, errOldCaller
	case c.wantsFrames:
		c.quitting, c.wantsFrames = true, false
		return 0, errBehindFrames
	case h == nil:
		// A web page can make a browser send HTTP here, with commands in the body.
		c.quitting = c.frames == nil && (wire.Is(args[0], "post") || wire.Is(args[0], "host:"))
		return 0, command.ErrUnknown(args)
	case c.local != nil && (h.flags&gatewaysOnly != 0 || !c.greeted && h.flags&greetless == 0):
		return 0, errNotGateway
	case c.signs.tookDecoy() && h.flags&greetless == 0:
		return 0, errIoredisCluster
	case c.frames != nil && h.flags&stateful != 0:
		return 0, errStateful
	case h == watchHandler:
		return 0, c.refuseWatch(args) // No other refusal may come first, since only this one stops the transaction.
	case !h.Accepts(len(args)):
		return 0, command.ErrArity(h.Name)
	case c.role == auth.None && h.flags&public == 0:
		return 0, errNoAuth
	case c.local == nil && h.flags&nodesOnly != 0:
		return 0, errNodesOnly
	case h.Writes && c.role < auth.Write && h.flags&lua == 0: // A script is stopped if it comes to write.
		return 0, wire.Errorf(wire.NoPerm, "these credentials are read-only, and '%s' writes", h.Name)
	case c.caching && h.Keys.First > 0:
		return 0, errCaching
	}
	if err := c.checkMode(h); err != nil {
		return 0, err
	}
	c.call = command.Call{Spec: h.Spec, Args: args}
	if c.identity.confined() {
		if err := c.identity.permit(&c.call, c.stream); err != nil {
			return 0, err
		}
	}
	if c.parsed.holds(args) {
		return c.parsed.slot, c.parsed.refusal
	}
	return h.slotOf(&c.call)
}

// checkMode returns why a stream, a subscribed connection or an ordinary one may not run a command.
func (c *conn) checkMode(h *handler) *wire.Error {
	forStreams := h.flags&streamsOnly != 0
	switch {
	case c.stream == nil && forStreams:
		return errNoStream
	case c.stream != nil && !forStreams:
		return errStreaming
	}
	return c.subscriptions.check(h, c.resp3)
}
