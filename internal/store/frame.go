package store

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"unsafe"

	"github.com/brightgate/tutti/internal/protocol/snapshot"
)

// A frame starts on a block, with a checksum of the rest (4 bytes), the length of its records (4), the
// store's salt (8), and the fields of header. The salt is the store's own random number, so no client's
// value among the leftovers of a file's earlier use can pass for a frame.
const (
	headerBytes = 56
	// blockBytes is the most that a disk is assumed to tear together, and the alignment that direct I/O needs.
	blockBytes = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// header describes a frame, which holds one or more whole commits, or else a part of one.
type header struct {
	length int
	// Every write to the log has a number. A frame holds those from first to last.
	first, last uint64
	// start is the number of the oldest write that is still needed once this one is durable.
	start uint64
	// cursor is where the snapshot is at the end of the frame's last commit.
	cursor snapshot.Cursor
	// snapshotBytes is how much of the length is for the snapshot.
	snapshotBytes int
	part          part
}

// part says what a commit has beyond a frame.
type part uint32

const (
	hasEarlier part = 1 << iota
	hasLater
	// isReceipt is only for an echo.
	isReceipt
)

// blocks returns the frame's size on disk.
func (h header) blocks() int { return wholeBlocks(headerBytes + h.length) }

// seal puts the header before the records, which b already holds.
func (h header) seal(b []byte, salt uint64) {
	le := binary.LittleEndian
	le.PutUint32(b[4:], uint32(h.length))
	le.PutUint64(b[8:], salt)
	le.PutUint64(b[16:], h.first)
	le.PutUint64(b[24:], h.last)
	le.PutUint64(b[32:], h.start)
	le.PutUint64(b[40:], uint64(h.cursor))
	le.PutUint32(b[48:], uint32(h.snapshotBytes))
	le.PutUint32(b[52:], uint32(h.part))
	le.PutUint32(b, checksum(b[4:headerBytes+h.length]))
}

// readFrame reads the frame at the start of b, if a whole one is there.
func readFrame(b []byte, salt uint64) (h header, records []byte, whole bool) {
	le := binary.LittleEndian
	if len(b) < headerBytes || le.Uint64(b[8:]) != salt || int64(le.Uint32(b[4:])) > int64(len(b)-headerBytes) {
		return header{}, nil, false
	}
	h = header{length: int(le.Uint32(b[4:])), first: le.Uint64(b[16:]), last: le.Uint64(b[24:]), start: le.Uint64(b[32:]),
		cursor: snapshot.Cursor(le.Uint64(b[40:])), snapshotBytes: int(le.Uint32(b[48:])), part: part(le.Uint32(b[52:]))}
	end := headerBytes + h.length
	return h, b[headerBytes:end], le.Uint32(b) == checksum(b[4:end])
}

func checksum(b []byte) (sum uint32) {
	for step := range slices.Chunk(b, longestStep) {
		sum = crc32.Update(sum, castagnoli, step)
	}
	return sum
}

func wholeBlocks(n int) int { return (n + blockBytes - 1) / blockBytes * blockBytes }

// aligned returns a slice that starts on a block.
func aligned(size int) []byte {
	b := make([]byte, size+blockBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % blockBytes)
	return b[skip : skip+size]
}
