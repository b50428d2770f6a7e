package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Version numbers the writes of a key. It only grows, so it serves as a fencing token. Zero
// means that the key is absent.
type Version uint64

// Item is a key with a value and a version. In a write, Version is the one that the key must
// have beforehand, so an item that was read can be changed and written back.
type Item struct {
	Key     string
	Value   []byte
	Version Version
}

// Call is one request for [Client.Start], which needs no goroutine for each request in flight.
// Set Done, describe the request with one of the methods, and start it. From then until Done
// runs, the call belongs to the client. A call that is used again allocates nothing, and
// overwrites its earlier results. The methods copy their arguments.
type Call struct {
	// Timeout replaces Options.Timeout unless it is zero.
	Timeout time.Duration

	Reply any // of Do
	// Replies has one for each command of a Relay. They last until Done returns.
	Replies []mux.Reply
	// Err is nil or wraps an Outcome. The other results are valid only if it is nil.
	Err     error
	Items   []Item  // of Get
	Version Version // of CompareAndSet

	// Done runs on one of the client's goroutines, and holds up other replies meanwhile. It
	// may start calls, but must neither wait for one nor close the client.
	Done func(*Call)

	// The order of the fields keeps what one goroutine needs in few cache lines: see prefetch.go.
	values  []byte // backs the values of Items
	request []byte // the arguments, encoded, without the array's header
	argc    int
	kind    kind
	write   bool
	// keepsPlace is set if it confirms or releases, and so is not refused while new holds can be.
	keepsPlace bool
	cancelled  atomic.Bool
	attempt

	slot    int
	invalid error
	pinned  *node     // the only node that may be asked, if any
	relay   Relay     // only a few of its fields are set for other kinds
	named   *named    // or nil
	step    *stepCall // which contains it, if it is of kindStep
}

// attempt is how far a call has got. At any moment a call is in one queue, or in the hands of
// the one goroutine that took it out.
type attempt struct {
	deadline instant
	queued   instant // on a connection, most recently
	sent     instant // most recently
	startBy  instant // that write cannot start after this; never beyond deadline
	hops     uint8   // redirections since the last pause
	pauses   uint8
	late     uint8 // refusals so slow that it may have missed startBy
	// place is its name in the queue for marked keys, once it has met one.
	place uint32
	// downAt is the route of the highest epoch by which it was refused for want of a majority, or zero.
	downAt      route
	firstLeader *node         // to which it was first dispatched
	route       route         // of the slot when the call was last dispatched
	heldUp      time.Duration // by undecided requests across slots
	obstacle    error         // why the last attempt failed
}

// window is how long a node has to start the write.
func (a *attempt) window(o *Options) time.Duration { return o.StartWithin << min(a.late, 8) }

type kind uint8

const (
	kindGet kind = iota + 1
	kindSet
	kindDelete
	kindOther
	kindPoll
	kindRelay
	// kindSpan is never sent. A conductor sends calls of kindStep for it.
	kindSpan
	kindStep
)

var errNoKeys = errors.New("a call needs a command and at least one key")

// Get makes c a read of keys of one slot, like [Client.MGet].
func (c *Call) Get(keys ...string) {
	c.describe(kindGet, false, "CAS.GET")
	c.Items = slices.Grow(c.Items, len(keys))[:len(keys)]
	prefetch.Slice(c.Items)
	for i, key := range keys {
		c.addKey(key)
		// A whole Item would be copied through the stack, which waits for every earlier store to reach the cache.
		item := &c.Items[i]
		item.Key, item.Value, item.Version = key, nil, 0
	}
}

// CompareAndSet makes c a write like [Client.CompareAndSet].
func (c *Call) CompareAndSet(ttl time.Duration, items ...Item) {
	c.describe(kindSet, true, "CAS.SET")
	c.keepsPlace = ttl == 0 && len(items) > 0 && items[0].Version != 0
	for _, item := range items {
		c.addKey(item.Key)
		c.addNumber(int64(item.Version))
		addArg(c, item.Value)
	}
	if ttl < 0 {
		c.invalid = fmt.Errorf("the time to live is negative: %v", ttl)
	} else if ttl > 0 {
		addArg(c, "PX")
		c.addNumber(int64((ttl-1)/time.Millisecond) + 1) // rounded up: a hold never ends early
	}
}

// CompareAndDelete makes c a write like [Client.CompareAndDelete].
func (c *Call) CompareAndDelete(items ...Item) {
	c.describe(kindDelete, true, "CAS.DEL")
	for _, item := range items {
		c.addKey(item.Key)
		c.addNumber(int64(item.Version))
	}
}

// Do makes c any other command, like [Client.Do].
func (c *Call) Do(args ...string) { c.doAt(nil, args) }

// doAt makes c a command for one node or, if that is nil, for the leader of its keys.
func (c *Call) doAt(at *node, args []string) {
	if len(args) == 0 {
		c.describe(kindOther, false, "")
		return
	}
	// A command that is not listed is taken for a write, which is never unsafe.
	write, key := true, 1
	switch name := strings.ToUpper(args[0]); name {
	case "GET", "MGET", "EXISTS", "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME", "STRLEN", "TYPE", "CAS.GET",
		"TOUCH", "GETRANGE", "SUBSTR", "GETBIT", "BITCOUNT", "BITPOS", "BITFIELD_RO", "POOL.GET",
		"TUTTI.OPEN", "TUTTI.KEEP", "TUTTI.CLOSE", "TUTTI.CHECK", "TUTTI.LOOK", "TUTTI.RENEW", "TUTTI.LEAVE", "TUTTI.POSITION", "TUTTI.DISCHARGE", "TUTTI.FORGET":
		write = false
	case "PING", "ECHO", "TIME", "INFO", "COMMAND", "CONFIG",
		"TUTTI.CLOCK", "TUTTI.CROWD", "TUTTI.MAP", "TUTTI.PEERS", "TUTTI.ROLE":
		write, key = false, len(args)
	case "EVAL", "EVALSHA":
		key = 3
	case "EVAL_RO", "EVALSHA_RO":
		write, key = false, 3
	case "MSETEX", "BITOP":
		key = 2
	case "CAS.WAIT", "SUBSCRIBE", "UNSUBSCRIBE", "TUTTI.STREAM":
		c.describe(kindOther, false, name)
		c.invalid = fmt.Errorf("%s would hold up a shared connection: use Client.Wait or Client.Watch", name)
		return
	case "SCAN", "DBSIZE", "FLUSHALL", "FLUSHDB", "CLUSTER":
		c.describe(kindOther, false, name)
		c.invalid = fmt.Errorf("%s is served only by a gateway: send it there, or list the keys with Client.Scan", name)
		return
	case "MULTI", "EXEC", "DISCARD", "WATCH", "UNWATCH", "AUTH", "HELLO", "CLIENT", "RESET", "QUIT",
		"TUTTI.FRAMES", "TUTTI.GROUP", "TUTTI.HELLO", "TUTTI.REPLAY", "TUTTI.TUNNEL", "TUTTI.TUNNELLED":
		c.describe(kindOther, false, name)
		c.invalid = fmt.Errorf("%s needs a connection of its own: use CompareAndSet, or a Redis client", name)
		return
	}
	c.describe(kindOther, write, args[0])
	c.pinned = at
	if at == nil && concernsOneNode(args) {
		c.invalid = fmt.Errorf("%s would answer for one node, and not for the cluster: name the node with Client.DoAt", strings.ToUpper(args[0]))
		return
	}
	c.slot = 0
	if key < len(args) {
		c.slot = slot.Of(args[key])
	}
	for _, arg := range args[1:] {
		addArg(c, arg)
	}
	c.recognize(args[0])
}

// concernsOneNode reports whether a command's reply or effect depends on the node that gets it. SCRIPT LOAD gives
// the same digest everywhere, and a node that lacks the script says so.
func concernsOneNode(args []string) bool {
	switch strings.ToUpper(args[0]) {
	case "INFO":
		return true
	case "SCRIPT":
		return len(args) > 1 && !strings.EqualFold(args[1], "LOAD")
	}
	return false
}

func (c *Call) describe(k kind, write bool, name string) {
	if c.kind >= kindOther {
		c.relay, c.named = Relay{}, nil
	}
	c.kind, c.write, c.slot, c.argc, c.invalid, c.pinned = k, write, -1, 0, nil, nil
	c.request, c.Items, c.keepsPlace = c.request[:0], c.Items[:0], k == kindDelete || k == kindRelay
	prefetch.Next(c.request, usualBytes)
	addArg(c, name)
}

// addKey routes by the first key. The node checks that the others share its slot.
func (c *Call) addKey(key string) {
	if c.slot < 0 {
		c.slot = slot.Of(key)
	}
	addArg(c, key)
}

func addArg[S string | []byte](c *Call, arg S) {
	c.argc++
	c.request = wire.AppendBulk(c.request, arg)
}

func (c *Call) addNumber(n int64) {
	c.argc++
	c.request = appendBulkNumber(c.request, n)
}

func (c *Call) begin(deadline instant) {
	c.Err, c.Version, c.Reply = nil, 0, nil
	c.attempt = attempt{deadline: deadline}
	if c.kind == kindOther && c.named != nil {
		*c.named = named{doubt: admission.RetryState{Keep: c.named.doubt.Keep}}
	}
	if c.kind == 0 || c.slot < 0 {
		c.invalid = errNoKeys
	} else if most := mux.MaxRequest - longestCount; len(c.request) > most || c.argc > mux.MaxArgs {
		c.invalid = fmt.Errorf("the request has %d bytes in %d arguments, and may have %d in %d", len(c.request), c.argc, most, mux.MaxArgs)
	}
}

func (c *Call) isCancelled() bool {
	return c.cancelled.Load() || c.step != nil && c.step.isCalledOff()
}

func (c *Call) finish(err error) {
	if err != nil && c.named != nil {
		var again bool
		if again, err = c.named.resend(c, err); again {
			return
		}
	}
	c.Err = err
	c.Done(c)
}

// decode stores a reply that is not an error, and returns the call's result.
func (c *Call) decode(reply []byte) error {
	r := parser{rest: reply}
	refused := false
	switch c.kind {
	case kindGet:
		c.decodeItems(&r)
	case kindSet:
		if refused = r.null(); !refused {
			c.Version = Version(r.number(':'))
		}
	case kindDelete:
		refused = r.number(':') == 0
	default:
		c.Reply = r.checkedValue()
	}
	switch {
	case r.bad:
		return c.malformed()
	case refused:
		return ErrRefused
	}
	return nil
}

// malformed returns the result of a call whose reply is.
func (c *Call) malformed() error {
	if c.write {
		return failure(ErrUnknown, errMalformed)
	}
	return failure(ErrNotApplied, errMalformed)
}

func (c *Call) decodeItems(r *parser) {
	c.values = append(c.values[:0], r.rest...)
	r.rest = c.values
	r.array(len(c.Items))
	for i := range c.Items {
		item := &c.Items[i]
		if r.absentKey() {
			item.Value, item.Version = nil, 0
			continue
		}
		r.array(2)
		item.Value = r.bulk()
		item.Version = Version(r.number(':'))
	}
}
