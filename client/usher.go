package client

import "github.com/brightgate/tutti/internal/protocol/basket"

// Usher keeps a Span in order with the others of its caller.
type Usher interface {
	// Admit is asked before each round of steps that write. It calls answer once, at any time and on any goroutine, and reports
	// whether that may take long. If the answer is no, the call ends with ErrNotApplied.
	Admit(o basket.Outlook, answer func(yes bool)) (parks bool)
	// HeldUp is told that the request has had to wait for another.
	HeldUp()
	// Opens is told that an attempt begins.
	Opens()
}

// usher sends the steps that an Outlook holds, if and when they are admitted.
func (d *conductor) usher(u Usher, o basket.Outlook, held []*stepCall) (parks bool) {
	if o.HeldUp {
		u.HeldUp()
	}
	if o.Opens {
		u.Opens()
	}
	return len(held) > 0 && u.Admit(o, func(yes bool) {
		b := batch{client: d.client, now: d.client.now()}
		for _, s := range held {
			if yes {
				s.start(&b)
			} else {
				s.finish(timeout(ErrNotApplied, nil))
			}
		}
		b.flush()
	})
}
