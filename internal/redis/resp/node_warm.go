package resp

import "github.com/brightgate/tutti/internal/base/prefetch"

// warming is the next few requests that a pipeline of writes will fill in. One from the pool was last
// used on another processor, and its arguments are a second wait for memory after it.
type warming [2]*submitted

// take returns a spare request. More says that others are likely to follow.
func (w *warming) take(more bool) *submitted {
	s := w[0]
	if w[0], w[1] = w[1], nil; w[0] != nil {
		const usualArgs, usualArgBytes, usualKeys = 12, 256, 3
		prefetch.NextToWrite(w[0].call.Args[:0], usualArgs)
		prefetch.NextToWrite(w[0].arguments[:0], usualArgBytes)
		prefetch.NextToWrite(w[0].Hints, usualKeys)
	}
	if more {
		w[1] = spareSubmitted.Get().(*submitted)
		prefetch.ToWrite(w[1], w[1])
	}
	if s == nil {
		return spareSubmitted.Get().(*submitted)
	}
	return s
}

// release leaves an idle connection with none.
func (w *warming) release() {
	for _, s := range w {
		if s != nil {
			spareSubmitted.Put(s)
		}
	}
	*w = warming{}
}
