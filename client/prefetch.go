package client

import "github.com/brightgate/tutti/internal/base/prefetch"

// A call passes from its caller's core to the writer's and the reader's, and each would wait for its memory. So a loop over
// calls has that loaded a few turns ahead. Loading it for all at once would take more than the nearest caches hold.

// lookAhead is how many turns before its use memory is asked for.
const lookAhead = 4

// upcoming returns the calls that come within some distance as a loop reaches calls[i].
func upcoming(calls []*Call, i, distance int) []*Call {
	if i == 0 {
		return calls[:min(distance+1, len(calls))]
	}
	return calls[min(i+distance, len(calls)):min(i+distance+1, len(calls))]
}

// prefetchAttempt is for a loop that uses only the calls themselves.
func prefetchAttempt(calls []*Call, i int) {
	for _, call := range upcoming(calls, i, 2*lookAhead) {
		if call != nil {
			prefetch.Value(call)
		}
	}
}

// prefetchRequest is for a loop that sends calls.
func prefetchRequest(calls []*Call, i int) {
	prefetchAttempt(calls, i)
	for _, call := range upcoming(calls, i, lookAhead) {
		prefetch.Slice(call.request)
		prefetch.Slice(call.relay.Encoded[:min(len(call.relay.Encoded), usualBytes)])
	}
}

// prefetchResults is for a loop that finishes calls.
func prefetchResults(calls []*Call, i int) {
	for _, call := range upcoming(calls, i, lookAhead) {
		if call == nil || call == clockProbe {
			continue
		}
		prefetch.Closure(call.Done)
		if call.kind == kindGet {
			prefetch.Slice(call.Items)
			prefetch.Next(call.values[:0], usualBytes)
		} else if call.relay.Sender != nil {
			call.relay.Sender.Prefetch()
		}
	}
}

// usualBytes covers most requests, and the values of most replies.
const usualBytes = 256
