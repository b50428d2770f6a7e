package kv

import (
	"encoding/binary"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// The value of a saved reply is its form, its owner if that is one of the owned forms, and its body. The body is
// the request's fingerprint and then the reply.
const ownerBytes = 4

func (f form) isOwned() bool { return f == ownedReplyForm || f == ownedReservedReplyForm }
func (f form) isReply() bool { return f == replyForm || f == reservedReplyForm || f.isOwned() }

func (f form) usesReserve() bool { return f == reservedReplyForm || f == ownedReservedReplyForm }

// purpose returns the budget that a reply of this form counts against.
func (f form) purpose() room.Purpose {
	if f.usesReserve() {
		return room.Reserve
	}
	return room.Replies
}

// readReply divides up the value of a Saved entry. The owner is zero if it has none.
func readReply(value []byte) (owner uint32, body []byte) {
	if Saved.formOf(value).isOwned() && len(value) > ownerBytes {
		return binary.LittleEndian.Uint32(value[1:]), value[1+ownerBytes:]
	}
	return 0, value[min(len(value), 1):]
}

// ChargeReply says which budget a reply counts against, and whose share of that, unless the owner is zero.
// An owner may be given only once compat.Second is in use. Other entries stay as they are.
func (e *Entry) ChargeReply(p room.Purpose, owner uint32) {
	if !e.form().isReply() {
		return
	}
	was, body := readReply(e.Value)
	if was == owner && e.form().purpose() == p {
		return
	}
	unowned, owned := replyForm, ownedReplyForm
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
	if owner, _ := readReply(value); owner != 0 {
		if t.owners == nil {
			t.owners = new(room.Owners)
		}
		t.owners.Add(owner, Saved.formOf(value).purpose(), int64(sign)*charge(keyBytes, len(value)))
	}
}

// Owners returns whose the table's saved replies are, or nil if none has had an owner. A Fork has figures of its own.
func (t *Table) Owners() *room.Owners { return t.owners }
