package client

import "github.com/brightgate/tutti/internal/base/prefetch"

// A call passes from its caller's core to the writer's and the reader's, and each would wait for its memory. So a loop over
// calls has that loaded a few turns ahead. Loading it for all at once would take more than the nearest caches hold.

// Memory is asked for this many turns before its use. A turn that finishes a call takes far longer than the others.
const shortTurns, longTurns = 16, 4

// upcoming returns the calls that come within some distance as a loop reaches calls[i].
func upcoming(calls []*Call, i, distance int) []*Call {
	if i == 0 {
		return calls[:min(distance+1, len(calls))]
	}
	return calls[min(i+distance, len(calls)):min(i+distance+1, len(calls))]
}

// prefetchRequest is for a loop that sends calls.
func prefetchRequest(calls []*Call, i int) {
	for _, call := range upcoming(calls, i, 2*shortTurns) {
		if call != nil { // Without this the compiler would check by reading the call, and so wait for it.
			prefetch.Range(&call.request, &call.deadline)
		}
	}
	for _, call := range upcoming(calls, i, shortTurns) {
		prefetch.Slice(call.request)
		if call.write {
			prefetch.Range(&call.sent, &call.downAt)
		}
		if call.kind == kindRelay {
			prefetch.Value(&call.relay)
		}
	}
	for _, call := range upcoming(calls, i, shortTurns/2) {
		if call.kind == kindRelay {
			first := call.relay.Commands[0].Encoded
			prefetch.Slice(first[:min(len(first), usualBytes)])
		}
	}
}

// prefetchReview is for a loop that finds out where calls should go.
func prefetchReview(calls []*Call, i int) {
	for _, call := range upcoming(calls, i, shortTurns) {
		if call != nil {
			prefetch.Range(&call.kind, &call.step)
		}
	}
}

// prefetchResults is for a loop that finishes calls.
func prefetchResults(calls []*Call, i int) {
	for _, call := range upcoming(calls, i, longTurns) {
		prefetch.Closure(call.Done)
		if call.kind == kindGet {
			prefetch.Slice(call.Items)
			prefetch.Next(call.values[:0], usualBytes)
		} else if call.kind == kindRelay && call.relay.Sender != nil {
			call.relay.Sender.Prefetch()
		} else if call.kind == kindStep && call.step != nil {
			prefetch.Range(&call.step.conductor, &call.step.Step)
		}
	}
	if calls[i].kind != kindStep {
		return
	}
	for _, call := range upcoming(calls, i, longTurns/2) {
		if call.step != nil {
			prefetch.Value(call.step.conductor)
		}
	}
	for _, call := range upcoming(calls, i, 1) {
		if call.step != nil {
			call.step.conductor.machine.Prefetch() // It has that until its last step has ended.
		}
	}
}

// usualBytes covers most requests, and the values of most replies.
const usualBytes = 192

func (c *Client) prefetchRoute(call *Call) {
	if call.invalid == nil {
		table := *c.routes.Load()
		prefetch.Value(&table[table.ensemble(call.slot)])
	}
}
