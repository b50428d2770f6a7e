package onsale

import (
	"context"
	"errors"
	"time"

	"github.com/brightgate/tutti/client"
)

// Store is what a sale needs from the system under test.
type Store interface {
	// Start begins the operations without waiting, and keeps no hold on the slice. It calls each
	// one's Finish exactly once, on any goroutine, within a bounded time.
	Start(ops []*Op)
	Close() error
}

// TimersHidden marks a Store that cannot be sent PTTL, such as another system. The audit leaves its timers out.
type TimersHidden interface{ HidesTimers() }

// Kind is a kind of operation. Each is atomic over its keys.
type Kind uint8

const (
	// Read fills Found.
	Read Kind = iota
	// Hold sets the keys to Value for TTL, if all are absent.
	Hold
	// Confirm sets the keys to Value for good, if all have the version Expect.
	Confirm
	// Release deletes the keys, if all have the version Expect.
	Release
)

// Outcome is how an operation ended.
type Outcome uint8

const (
	// Done means that a read was answered, or a write applied.
	Done Outcome = iota
	// Refused means that a write's condition did not hold.
	Refused
	// NotApplied means that the operation failed, had no effect and never will.
	NotApplied
	// Unknown means that a write applied or did not, and that it never applies after a later read.
	Unknown
	// Unsettled means that a write may apply even later, as after a stock client's timeout.
	Unsettled
)

// Op is one operation on the keys of one row.
type Op struct {
	Kind   Kind
	Keys   []string
	Value  []byte
	Expect uint64
	TTL    time.Duration

	// Version is set by a Hold or Confirm that is Done. Within a row, versions must only grow.
	Version uint64
	// Found is set by a Read that is Done, with an item for each key. It must stay unchanged until the op is started again.
	Found []client.Item

	// Command, unless it is empty, is sent in place of all that. It is Done with any Reply that is no error, which is
	// in the form that client.Do gives. Only pools and the audit of timers need such operations.
	Command []string
	Reply   any

	inbox  *inbox
	errand errand
	due    int64
	sent   int64
	call   client.Call
	// commandCall is nil until the op first has a Command.
	commandCall *client.Call
	// These spare most operations memory elsewhere, which would be cold.
	usualKeys  [maxParty]string
	usualValue [32]byte
}

// isForSeats reports whether it is a plain operation on one row.
func (op *Op) isForSeats() bool { return op.errand.order == nil && op.errand.purpose <= auditing }

// Finish reports the outcome, and the reason for a failure. The store must not touch op again.
func (op *Op) Finish(o Outcome, err error) { op.inbox.put(op, o, err) }

// Tutti returns a Config.Connect that reaches a cluster through the Go client.
func Tutti(o client.Options) func(context.Context) (Store, error) {
	return func(ctx context.Context) (Store, error) {
		c, err := client.Dial(ctx, o)
		if err != nil {
			return nil, err
		}
		return &tutti{client: c}, nil
	}
}

type tutti struct {
	client *client.Client
	calls  []*client.Call
	items  []client.Item
}

func (t *tutti) Close() error { return t.client.Close() }

func (t *tutti) Start(ops []*Op) {
	t.calls = t.calls[:0]
	for _, op := range ops {
		if len(op.Command) > 0 {
			t.calls = append(t.calls, t.commandCall(op))
			continue
		}
		if op.call.Done == nil {
			op.call.Done = op.answered()
		}
		t.calls = append(t.calls, &op.call)
		if op.Kind == Read {
			op.call.Get(op.Keys...)
			op.Found = op.call.Items
			continue
		}
		t.items = t.items[:0]
		for _, key := range op.Keys {
			t.items = append(t.items, client.Item{Key: key, Value: op.Value, Version: client.Version(op.Expect)})
		}
		if op.Kind == Release {
			op.call.CompareAndDelete(t.items...)
		} else {
			op.call.CompareAndSet(op.TTL, t.items...)
		}
	}
	t.client.Start(t.calls...)
}

// commandCall returns the call for a Command. A basket whose outcome is unknown is sent again, which is safe.
func (t *tutti) commandCall(op *Op) *client.Call {
	const mostResends = 3
	if op.commandCall == nil {
		finish, resends := op.answered(), 0
		op.commandCall = &client.Call{Done: func(call *client.Call) {
			inDoubt := op.Command[0] == "CAS.DO" && (errors.Is(call.Err, client.ErrUnknown) || resends > 0 && call.Err != nil)
			if inDoubt && resends < mostResends {
				resends++
				t.client.Start(call)
			} else if resends, op.Reply = 0, call.Reply; inDoubt {
				op.Finish(Unsettled, call.Err)
			} else {
				finish(call)
			}
		}}
	}
	op.commandCall.Do(op.Command...)
	return op.commandCall
}

// answered returns the call's Done. For a read that touches nothing of the op, which is in another core's cache.
func (op *Op) answered() func(*client.Call) {
	inbox := op.inbox
	return func(call *client.Call) {
		if call.Version != 0 {
			op.Version = uint64(call.Version)
		}
		switch err := call.Err; {
		case err == nil:
			inbox.put(op, Done, nil)
		case errors.Is(err, client.ErrRefused):
			inbox.put(op, Refused, nil)
		case errors.Is(err, client.ErrNotApplied):
			inbox.put(op, NotApplied, err)
		case errors.Is(err, client.ErrUnknown):
			inbox.put(op, Unknown, err)
		default:
			inbox.put(op, Unsettled, err)
		}
	}
}
