package beacon

import (
	"io"
	"sync/atomic"
)

// stockBytes is a power of two. It holds 178 of TLS's smallest records, and signs of life count for about 100 naps at most.
const stockBytes = 4096

// A Stock has flashes that were encrypted beforehand, since the thread can only copy bytes. Each is sent once, in order.
// Calls of Write must not overlap.
type Stock struct {
	// Only the thread changes sent and obeyed, and only the rest change the others. The counts may wrap around.
	filled, sent, asked, obeyed, flashBytes uint32

	ring [stockBytes]byte
}

// HasRoom reports whether another flash fits.
func (s *Stock) HasRoom() bool { return s.fits(atomic.LoadUint32(&s.flashBytes)) }

func (s *Stock) fits(bytes uint32) bool {
	return atomic.LoadUint32(&s.filled)-atomic.LoadUint32(&s.sent)+bytes <= stockBytes
}

// Write adds one flash.
func (s *Stock) Write(flash []byte) (int, error) {
	size := uint32(len(flash))
	if !s.fits(size) {
		return 0, io.ErrShortWrite
	}
	copy(s.ring[:], flash[copy(s.ring[s.filled%stockBytes:], flash):])
	atomic.StoreUint32(&s.flashBytes, size)
	atomic.AddUint32(&s.filled, size)
	return len(flash), nil
}

// SendOne has a flash sent after the present nap, even if the beacon is resting.
func (s *Stock) SendOne() { atomic.AddUint32(&s.asked, 1) }
