package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	firstRedial = 10 * time.Millisecond
	// A dial that is refused or lost costs the node nothing, so it is soon repeated. A login that fails has cost a handshake.
	lastRedial  = 200 * time.Millisecond
	lastRelogin = time.Second
)

// dialError is a failure to open a socket at all.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// redials paces the logins along a path since one has failed. All its connections share one pause, so a client
// with many tries no more often than a client with one.
type redials struct {
	mu     sync.Mutex
	pause  time.Duration // zero while logins succeed
	next   time.Time
	mended chan struct{} // closed when pause returns to zero
}

// await returns when the caller may dial, or else the context's error.
func (r *redials) await(ctx context.Context) error {
	for {
		r.mu.Lock()
		left, mended := time.Until(r.next), r.mended
		if r.pause == 0 || left <= 0 {
			r.next = time.Now().Add(jittered(r.pause))
			r.mu.Unlock()
			return nil
		}
		r.mu.Unlock()
		select {
		case <-time.After(left):
		case <-mended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// note takes the result of a login.
func (r *redials) note(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		if r.pause != 0 {
			close(r.mended)
		}
		r.pause = 0
		return
	}
	if r.pause == 0 {
		r.mended = make(chan struct{})
	}
	longest := lastRelogin
	if _, free := errors.AsType[dialError](err); free {
		longest = lastRedial
	}
	r.pause = min(max(2*r.pause, firstRedial), longest)
	r.next = time.Now().Add(jittered(r.pause))
}

// jittered returns between half of a pause and all of it, so that clients which failed together do not return together.
func jittered(pause time.Duration) time.Duration { return pause - rand.N(pause/2+1) }
