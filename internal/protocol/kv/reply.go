package kv

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/table"
)

var (
	errOtherRequest  = errors.New("a different request has used that request key; give each request a fresh one")
	errKeyInUse      = errors.New("the request key holds something else; give each request a fresh key, and use that for nothing else")
	errCancelled     = errors.New("CANCELLED the request has been cancelled with CAS.CANCEL, so nothing was changed; to try again, give it a fresh request key")
	errCancelledLate = errors.New("LOST the request is cancelled from now on, but a restore or a loss of data within the last day may have taken its reply; " +
		"read its keys to learn whether it had applied")
)

// Replies is a transaction's view of the replies that are saved under requests' keys.
type Replies struct{ *Txn }

// Find returns the reply that is saved for a request. The transaction refuses if the key holds anything else, such as a cancellation.
func (r Replies) Find(request []byte, of table.Fingerprint) (reply []byte, found bool) {
	switch body, saved := r.body(request); {
	case !saved:
	case len(body) == 0:
		r.refuse(cmp.Or(r.Doubt(), errCancelled))
	default:
		if reply, found = bytes.CutPrefix(body, of[:]); !found {
			r.refuse(errOtherRequest)
		}
	}
	return reply, found
}

// body returns what is saved under a request's key: a fingerprint and a reply, or nothing at all for a cancellation.
func (r Replies) body(request []byte) (body []byte, saved bool) {
	switch e, present := r.load(request); {
	case !present:
	case e.IsMark():
		r.block(request, marking)
	case e.Kind != table.Saved:
		r.refuse(errKeyInUse)
	default:
		_, body = table.ReadReply(e.Value)
		return body, true
	}
	return nil, false
}

// Cancel returns the reply that is saved under a request's key, whatever the request was. If there is none, it saves a
// cancellation, or makes one last longer. Every copy of a request calls Find in the transaction by which it would take effect,
// so none does before that has ended.
func (r Replies) Cancel(request []byte, keep time.Duration) (of table.Fingerprint, reply []byte, found bool) {
	r.revokeTicket(request)
	switch body, _ := r.body(request); {
	case len(body) >= len(of):
		return table.Fingerprint(body), body[len(of):], true
	case r.refusal != nil || r.blocked:
		return of, nil, false
	}
	if earlier, present := r.load(request); present {
		keep = max(keep, time.Duration(r.Left(earlier.Expiry))*time.Microsecond)
	}
	r.save(request, nil, nil, keep)
	return of, nil, false
}

// Doubt returns why a request that has no saved reply may have applied all the same, or nil. Its KEEP is not known.
func (r Replies) Doubt() error {
	if r.BeganWithin(basket.MaxKeep) {
		return errCancelledLate
	}
	return nil
}

// BeganWithin reports whether the ensemble's history may have begun afresh less than so long ago, by a restore or a loss. A reply
// that was to be kept for that long may then be missing. It never waits for the time of day, but goes by the latest that is known.
func (r Replies) BeganWithin(d time.Duration) bool {
	// A generation is a whole second, by another node's time of day. The leader's own clock may run fast by a tenth.
	const slack = 2 * time.Second
	b := &r.basis
	now := time.Duration(max(b.Now.Wall, b.CommittedHorizon.Reach().Wall)) * time.Microsecond
	return b.Generation != 0 && max(now-time.Duration(b.Generation)*time.Second-slack, b.Led/10*9) < d
}

// LastLoss returns that of the Basis.
func (r Replies) LastLoss() uint32 { return r.basis.LastLoss }

// Keep saves a reply under a key, which must be absent. It copies both.
func (r Replies) Keep(request []byte, of table.Fingerprint, reply []byte, keep time.Duration) {
	if _, present := r.load(request); present {
		r.refuse(errKeyInUse)
		return
	}
	r.save(request, of[:], reply, keep)
}

func (r Replies) save(request, of, reply []byte, keep time.Duration) {
	value := append(make([]byte, 0, 1+len(of)+len(reply)+len(request)), byte(table.ReplyForm))
	value = append(append(value, of...), reply...)
	r.change(table.Entry{Key: append(value[len(value):], request...), Value: value, Version: r.basis.Next, Expiry: r.After(keep.Microseconds()).Unreserved(), Kind: table.Saved})
}
