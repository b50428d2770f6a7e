package table

import (
	"encoding/binary"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// The value of a saved reply is its form, its owner if that is one of the owned forms, and its body. The body is
// the request's fingerprint and then the reply, or is empty if the request has been cancelled.
const ownerBytes = 4

func (f Form) isOwned() bool { return f == ownedReplyForm || f == ownedReservedReplyForm }

func (f Form) isReply() bool { return f == ReplyForm || f == reservedReplyForm || f.isOwned() }

func (f Form) usesReserve() bool { return f == reservedReplyForm || f == ownedReservedReplyForm }

// purpose returns the budget that a reply of this form counts against.
func (f Form) purpose() room.Purpose {
	if f.usesReserve() {
		return room.Reserve
	}
	return room.Replies
}

// ReadReply divides up the value of a Saved entry. The owner is zero if it has none.
func ReadReply(value []byte) (owner uint32, body []byte) {
	if Saved.formOf(value).isOwned() && len(value) > ownerBytes {
		return binary.LittleEndian.Uint32(value[1:]), value[1+ownerBytes:]
	}
	return 0, value[min(len(value), 1):]
}

// IsCancellation reports whether e stands for a request that CAS.CANCEL has stopped, and so has no reply.
func (e *Entry) IsCancellation() bool {
	_, body := ReadReply(e.Value)
	return e.Form().isReply() && len(body) == 0
}

// MarkedReply returns the mark that an entry is, if that HoldsReply.
func (e *Entry) MarkedReply() (m Mark, ok bool) {
	if e.IsAbsentMark() {
		m = ReadMark(*e)
	}
	return m, m.HoldsReply()
}

// ChargeReply says which budget a reply counts against, even under a mark, and whose share of that, unless the owner is zero.
// Other entries stay as they are.
func (e *Entry) ChargeReply(p room.Purpose, owner uint32) {
	if m, ok := e.MarkedReply(); ok {
		m.Intent.ChargeReply(p, owner)
		e.Value = m.Entry(e.Version).Value
	}
	if !e.Form().isReply() {
		return
	}
	was, body := ReadReply(e.Value)
	if was == owner && e.Form().purpose() == p {
		return
	}
	unowned, owned := ReplyForm, ownedReplyForm
	if p == room.Reserve {
		unowned, owned = reservedReplyForm, ownedReservedReplyForm
	}
	value := make([]byte, 0, 1+ownerBytes+len(body))
	if owner == 0 {
		value = append(value, byte(unowned))
	} else {
		value = binary.LittleEndian.AppendUint32(append(value, byte(owned)), owner)
	}
	e.Value = append(value, body...)
}

// countOwner adds a Saved entry to its owner's figures, or takes it off.
func (t *Table) countOwner(sign, keyBytes int, value []byte) {
	if owner, _ := ReadReply(value); owner != 0 {
		if t.owners == nil {
			t.owners = new(room.Owners)
		}
		t.owners.Add(owner, Saved.formOf(value).purpose(), int64(sign)*charge(keyBytes, len(value)))
	}
}

// Owners returns whose the table's saved replies are, or nil if none has had an owner. A Fork has figures of its own.
func (t *Table) Owners() *room.Owners { return t.owners }

// Fingerprint tells one request from another.
type Fingerprint = [16]byte

// SavedReply returns what Keep was given, or false for any other entry. The reply is the end of the entry's value.
func (e *Entry) SavedReply() (of Fingerprint, reply []byte, ok bool) {
	_, body := ReadReply(e.Value)
	if !e.Form().isReply() || len(body) < len(of) {
		return of, nil, false
	}
	return Fingerprint(body), body[len(of):], true
}
