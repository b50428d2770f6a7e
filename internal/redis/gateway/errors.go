package gateway

import (
	"cmp"
	"errors"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errHungUp  = wire.Errorf(wire.Err, "the write was not run, because the client had closed its side of the connection; keep it open until the reply comes")
	errPaused  = wire.Errorf(wire.TryAgain, "the write was not run, because the gateway was paused while it waited")
	errFenced  = wire.Errorf(wire.TryAgain, "an earlier write of its keys has not ended; see tutti status")
	errStuck   = wire.Errorf(wire.TryAgain, "the write was not run, because it waited for a slot that is down or for its client to read replies, and another client needed its keys")
	errBusy    = wire.Errorf(wire.TryAgain, "the cluster or the gateway is overloaded")
	errNoReply = wire.Errorf(wire.ClusterDown, "no leader answered in time; see tutti status")
	errClosing = wire.Errorf(wire.ClusterDown, "the gateway is shutting down")
)

// fateOf says what became of a command that got a reply.
func fateOf(s mux.Status) admission.Fate {
	switch {
	case s.IsResult():
		return admission.Answered
	case s == mux.Unknown:
		return admission.Unknown
	case s == mux.Barred:
		return admission.Barred
	}
	return admission.TurnedDown
}

// nodeError returns the reply from a node that err wraps, or nil.
func nodeError(err error) *wire.Error {
	refusal, ok := errors.AsType[client.ServerError](err)
	if !ok {
		return nil
	}
	return wire.ParseError([]byte("-" + refusal))
}

// lastingError returns the reply to a command that was not applied for a reason that waiting will
// not cure, and otherwise nil.
func lastingError(err error) *wire.Error {
	if errors.Is(err, client.ErrClosed) {
		return errClosing
	}
	refusal := nodeError(err)
	if refusal == nil || errors.Is(err, client.ErrRenamed) {
		return refusal
	}
	if refusal.Verdict().MayResend(false) {
		return nil
	}
	return refusal
}

// notApplied returns the reply to a command whose time ran out before it had any effect. The
// obstacle, which may be nil, is what last stood in its way.
func notApplied(obstacle error) *wire.Error {
	refusal := nodeError(obstacle)
	switch {
	case obstacle == nil:
		return errNoReply
	case errors.Is(obstacle, client.ErrBusy):
		return errBusy
	case refusal == nil:
		return wire.Errorf(wire.ClusterDown, "%s (%v)", errNoReply.Text, obstacle)
	case refusal.Code == wire.TryAgain || refusal.Code == wire.ClusterDown:
		return refusal
	}
	return errNoReply
}

// failureOf returns the reply to a command that has had no effect, whatever the reason.
func failureOf(err error) *wire.Error { return cmp.Or(lastingError(err), notApplied(err)) }

// neverSent is notApplied for a command that the fence may have stopped.
func neverSent(t *admission.Permit, obstacle error) *wire.Error {
	if t.Stage() == admission.Refused {
		return errStuck
	}
	if t.Stage() == admission.Waiting && obstacle == nil {
		return errFenced
	}
	return notApplied(obstacle)
}
