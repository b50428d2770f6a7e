package kv

import (
	"bytes"
	"errors"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
)

var (
	errOtherRequest = errors.New("a different request has used that request key; give each request a fresh one")
	errKeyInUse     = errors.New("the request key holds something else; give each request a fresh key, and use that for nothing else")
)

// Replies is a transaction's view of the replies that are saved under requests' keys.
type Replies struct{ *Txn }

// Find returns the reply that is saved for a request. The transaction refuses if the key holds anything else.
func (r Replies) Find(request []byte, of table.Fingerprint) (reply []byte, found bool) {
	switch e, present := r.load(request); {
	case !present:
	case e.IsMark():
		r.block(request, marking)
	case e.Kind != table.Saved:
		r.refuse(errKeyInUse)
	default:
		_, body := table.ReadReply(e.Value)
		if reply, found = bytes.CutPrefix(body, of[:]); !found {
			r.refuse(errOtherRequest)
		}
	}
	return reply, found
}

// LastLoss returns that of the Basis.
func (r Replies) LastLoss() uint32 { return r.basis.LastLoss }

// Keep saves a reply under a key, which must be absent. It copies both.
func (r Replies) Keep(request []byte, of table.Fingerprint, reply []byte, keep time.Duration) {
	if _, present := r.load(request); present {
		r.refuse(errKeyInUse)
		return
	}
	value := append(make([]byte, 0, 1+len(of)+len(reply)+len(request)), byte(table.ReplyForm))
	value = append(append(value, of[:]...), reply...)
	r.change(table.Entry{Key: append(value[len(value):], request...), Value: value, Version: r.basis.Next, Expiry: r.After(keep.Microseconds()).Unreserved(), Kind: table.Saved})
}
