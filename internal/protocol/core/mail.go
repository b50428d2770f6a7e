package core

import (
	"unsafe"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// mail is a queue of acknowledgements and of payloads, packed so that a busy node does not allocate for them.
type mail struct {
	acks    []ensemble.AckMessage
	bytes   []byte
	letters []letter
}

type letter struct {
	to quorum.NodeID
	// end is where its payload ends in bytes, and acksBefore how many acknowledgements came before it.
	end, acksBefore int
}

func (m *mail) add(to quorum.NodeID, payload []byte) {
	m.bytes = append(m.bytes, payload...)
	m.letters = append(m.letters, letter{to, len(m.bytes), len(m.acks)})
}

// addAck queues an acknowledgement, or lets the peer's last one stand for both. It keeps in last that one's
// place plus one. A place that is left over from other mail does no harm, since only like absorbs like.
func (m *mail) addAck(ack *ensemble.AckMessage, last *uint32) {
	if i := int(*last) - 1; i >= 0 && i < len(m.acks) && m.acks[i].Absorb(ack) {
		return
	}
	m.acks = append(m.acks, *ack)
	*last = uint32(len(m.acks))
}

// size returns how many bytes are waiting.
func (m *mail) size() int { return len(m.bytes) + len(m.acks)*int(unsafe.Sizeof(m.acks[0])) }

// drain delivers everything in order, and empties the queue.
func (m *mail) drain(deliver func(quorum.NodeID, []byte), deliverAck func(*ensemble.AckMessage)) {
	start, acks := 0, 0
	acksUpTo := func(end int) {
		for ; acks < end; acks++ {
			deliverAck(&m.acks[acks])
		}
	}
	for _, l := range m.letters {
		acksUpTo(l.acksBefore)
		deliver(l.to, m.bytes[start:l.end])
		start = l.end
	}
	acksUpTo(len(m.acks))
	m.acks, m.bytes, m.letters = recycle(m.acks), recycle(m.bytes), m.letters[:0]
}

// recycle empties a buffer for reuse, unless one large message or batch has bloated it.
func recycle[T any](b []T) []T {
	if uintptr(cap(b))*unsafe.Sizeof(b[0]) > 1<<20 {
		return nil
	}
	return b[:0]
}
