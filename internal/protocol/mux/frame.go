package mux

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// ID names a request on its connection. A sender never uses one again while its reply may still come.
type ID uint32

// Flags say how a request is to be run.
type Flags uint8

const (
	// RESP3 selects the protocol of the reply's body.
	RESP3 Flags = 1 << iota
	// More says that the next request on the connection belongs to this one's chain. A chain has one slot.
	More
	// Relayed says that the connection carries other callers' requests too. So unless this one is Costly, the node answers
	// MustWait if it needs more time than an ordinary one.
	Relayed
	// Costly has the node run a chain apart from its connection, where it can wait for its Payer's share of the time.
	Costly
	// Waits lets a chain wait at its leader for keys that are marked. It needs a Place.
	Waits
	// hasTerms is set on the wire if the Terms follow the header.
	hasTerms
)

// Request is a frame from a gateway or a Go client. On the wire it is the length of its body in four bytes, and then its
// fields in this order, as little-endian numbers. Terms that are all zero are left out.
type Request struct {
	ID    ID
	Flags Flags
	// ReplyLimit, unless zero, bounds the reply's body. A request that would exceed it changes nothing, and gets TooBig.
	ReplyLimit uint32
	Terms
	// Body is one command, as a RESP array of bulk strings.
	Body []byte
}

// Terms are what a plain read has no use for. Each may be zero. None grants any right.
type Terms struct {
	// StartBy is a time on the node's clock. After it, the request neither starts a write nor goes on waiting for keys.
	StartBy mono.Time
	// Caller stands for the address that a gateway has the request from. Costly work and the room for saved replies are shared among those.
	Caller uint32
	// Payer stands for the gateway's connection that it came on, which is charged for Costly work.
	Payer uint32
	// Place is the same in each copy of a request that has met a mark, and keeps its turn for those keys.
	Place uint32
	// Backlog is how many writes like this one its sender has for the average node, sent or not. A window would otherwise hide it.
	Backlog uint32
}

// Status says what became of a request. Only after Answered, Changed and Unknown can any copy of it have had an effect.
type Status uint8

const (
	// Answered is a result, or an error that the command itself gave. Only such a reply can be a saved one.
	Answered Status = iota
	// Changed is Answered for a request whose own write has just committed.
	Changed
	// Unknown means that a write has applied or never will.
	Unknown
	// Barred means that sending the request again will not soon help. It says nothing of an earlier copy.
	Barred

	// TooBig means that it may succeed with a higher ReplyLimit. The error's text is the size that it needed.
	TooBig
	// MustWait means that it may succeed as a Costly one.
	MustWait

	// Moved means that another node leads the slot. The error ends with its address.
	Moved
	// Unavailable means that the ensemble is electing a leader, that the node is overloaded, or that the chain was broken.
	Unavailable
	// Down means that too few of the ensemble's peers can be reached, or that it is closed.
	Down
	// Late means that StartBy had passed before the request could run.
	Late
	// Contended means that a request across slots has one of its keys.
	Contended
	// Goodbye answers no request, and is the last frame. The node has answered all that it will ever run from this connection.
	Goodbye
)

// IsResult reports whether the reply is the command's own.
func (s Status) IsResult() bool { return s <= Changed }

// TurnedDown reports whether the request had no effect, and another copy may succeed.
func (s Status) TurnedDown() bool { return s >= TooBig }

// MayResend reports whether the request had no effect, and may succeed if it is sent again as it is.
func (s Status) MayResend(write bool) bool { return s >= Moved || s == Unknown && !write }

// Reply is a frame from a node. It is sent as a Request is.
type Reply struct {
	ID     ID
	Status Status
	// Crowded is set if the connection's requests have lately had to wait for the node's processors. Only senders of protocol 1 heed it.
	Crowded bool
	// Gap, unless zero, is how long the sender should leave between the parts of new holds at this node. It needs protocol 2, where
	// it follows the status, as four bytes of microseconds.
	Gap time.Duration
	// Body is one RESP reply. Unless the status is that of a result, it is an error that tells people why.
	Body []byte
}

// These are the sizes of what comes before a body.
const (
	shortHeader, termsSize = 13, 24
	LongestHeader          = shortHeader + termsSize
	ReplyHeader, gapSize   = 9, 4
	LongestReplyHeader     = ReplyHeader + gapSize
)

// ErrMalformed ends a connection, since the next frame cannot be found.
var ErrMalformed = errors.New("malformed frame")

var le = binary.LittleEndian

// AppendRequest appends a whole request.
func AppendRequest(b []byte, r *Request) []byte {
	return append(AppendRequestHeader(b, r, len(r.Body)), r.Body...)
}

// AppendRequestHeader appends all of a request but its body, which has the given length and must come next.
func AppendRequestHeader(b []byte, r *Request, length int) []byte {
	b = le.AppendUint32(le.AppendUint32(b, uint32(length)), uint32(r.ID))
	if r.Terms == (Terms{}) {
		return le.AppendUint32(append(b, byte(r.Flags)), r.ReplyLimit)
	}
	b = le.AppendUint32(append(b, byte(r.Flags|hasTerms)), r.ReplyLimit)
	b = le.AppendUint64(b, uint64(r.StartBy))
	b = le.AppendUint32(le.AppendUint32(b, r.Caller), r.Payer)
	return le.AppendUint32(le.AppendUint32(b, r.Place), r.Backlog)
}

// ReadRequest fills r from the first frame in b, and returns the frame's size. That is zero if b does not have all that comes
// before the body. If it is more than b has, the Body is nil, and otherwise a part of b.
func ReadRequest(b []byte, r *Request) (size int, err error) {
	if len(b) < shortHeader {
		return 0, nil
	}
	length, flags, header := le.Uint32(b), Flags(b[8]), shortHeader
	if length > MaxRequest || flags >= hasTerms<<1 {
		return 0, ErrMalformed
	}
	r.Terms, r.Body = Terms{}, nil
	if flags&hasTerms != 0 {
		if header = LongestHeader; len(b) < header {
			return 0, nil
		}
		r.StartBy, r.Caller, r.Payer = mono.Time(le.Uint64(b[13:])), le.Uint32(b[21:]), le.Uint32(b[25:])
		r.Place, r.Backlog = le.Uint32(b[29:]), le.Uint32(b[33:])
	}
	r.ID, r.Flags, r.ReplyLimit = ID(le.Uint32(b[4:])), flags&^hasTerms, le.Uint32(b[9:])
	if size = header + int(length); size <= len(b) {
		r.Body = b[header:size:size]
	}
	return size, nil
}

// AppendReplyHeader is like AppendRequestHeader.
func AppendReplyHeader(b []byte, r Reply, length int) []byte {
	if r.Crowded {
		r.Status |= isCrowded
	}
	b = le.AppendUint32(le.AppendUint32(b, uint32(length)), uint32(r.ID))
	if r.Gap == 0 {
		return append(b, byte(r.Status))
	}
	return le.AppendUint32(append(b, byte(r.Status|hasGap)), uint32(max(r.Gap.Microseconds(), 1)))
}

// These are bits of the status's byte.
const isCrowded, hasGap Status = 1 << 7, 1 << 6

// AppendReply appends a whole reply.
func AppendReply(b []byte, r Reply) []byte {
	return append(AppendReplyHeader(b, r, len(r.Body)), r.Body...)
}

// shortestReply is RESP3's null.
const shortestReply = uint32(len("_\r\n"))

// ReadReply returns the first frame in b, whose Body is a part of b, and its size. That is zero if it is incomplete.
func ReadReply(b []byte) (r Reply, size int, err error) {
	if len(b) < ReplyHeader {
		return Reply{}, 0, nil
	}
	length, bits, header := le.Uint32(b), Status(b[8]), ReplyHeader
	if length < shortestReply || length > MaxReply || bits&^(isCrowded|hasGap) > Goodbye {
		return Reply{}, 0, ErrMalformed
	}
	if bits&hasGap != 0 {
		header += gapSize
	}
	if size = header + int(length); size > len(b) {
		return Reply{}, 0, nil
	}
	r = Reply{ID: ID(le.Uint32(b[4:])), Status: bits &^ (isCrowded | hasGap), Crowded: bits&isCrowded != 0, Body: b[header:size:size]}
	if bits&hasGap != 0 {
		if r.Gap = time.Duration(le.Uint32(b[ReplyHeader:])) * time.Microsecond; r.Gap == 0 {
			return Reply{}, 0, ErrMalformed
		}
	}
	return r, size, nil
}
