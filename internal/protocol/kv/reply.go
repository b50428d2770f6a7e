package kv

import (
	"bytes"
	"errors"
	"time"
)

// Fingerprint tells one request from another.
type Fingerprint = [16]byte

var (
	errOtherRequest = errors.New("a different request has used that request key; give each request a fresh one")
	errKeyInUse     = errors.New("the request key holds something else; give each request a fresh key, and use that for nothing else")
)

// Replies is a transaction's view of the replies that are saved under requests' keys.
type Replies struct{ *Txn }

// Find returns the reply that is saved for a request. The transaction refuses if the key holds anything else.
func (r Replies) Find(request []byte, of Fingerprint) (reply []byte, found bool) {
	switch e, present := r.load(request); {
	case !present:
	case e.isMark():
		r.block(request, marking)
	case e.Kind != Saved:
		r.refuse(errKeyInUse)
	default:
		_, body := readReply(e.Value)
		if reply, found = bytes.CutPrefix(body, of[:]); !found {
			r.refuse(errOtherRequest)
		}
	}
	return reply, found
}

// LastLoss returns that of the Basis.
func (r Replies) LastLoss() uint32 { return r.basis.LastLoss }

// SavedReply returns what Keep was given, or false for any other entry. The reply is the end of the entry's value.
func (e *Entry) SavedReply() (of Fingerprint, reply []byte, ok bool) {
	_, body := readReply(e.Value)
	if !e.form().isReply() || len(body) < len(of) {
		return of, nil, false
	}
	return Fingerprint(body), body[len(of):], true
}

// Keep saves a reply under a key, which must be absent. It copies both.
func (r Replies) Keep(request []byte, of Fingerprint, reply []byte, keep time.Duration) {
	if _, present := r.load(request); present {
		r.refuse(errKeyInUse)
		return
	}
	value := append(make([]byte, 0, 1+len(of)+len(reply)+len(request)), byte(replyForm))
	value = append(append(value, of[:]...), reply...)
	r.change(Entry{Key: append(value[len(value):], request...), Value: value, Version: r.basis.Next, Expiry: r.After(keep.Microseconds()).unreserved(), Kind: Saved})
}

// unreserved returns a duration for which no room is reserved, since no confirm will make its entry longer.
func (t Timer) unreserved() Timer { return newTimer(t.end(), unreservedBit) }
