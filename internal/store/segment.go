package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/protocol/snapshot"
)

// A segment is a file of frames, with all its blocks allocated beforehand. It is written over again and
// again, because a sync that changes no metadata is cheaper, and because no other program can take its
// room. What an earlier use left behind has lower numbers. So its name says nothing of its place in the log.
type segment struct {
	number int
	// capacity is what is allocated to the file, and size how much of that has ever been written.
	capacity, size int

	// last and cursor are those of its newest frame. These three mean nothing while it is ballast.
	last          uint64
	cursor        snapshot.Cursor
	snapshotBytes int
}

const segmentNames = "segment-%d-%dk"

func (s *segment) name() string { return fmt.Sprintf(segmentNames, s.number, s.capacity>>10) }

// segmentNamed returns nil if the name is not that of a segment.
func segmentNamed(name string) *segment {
	s := new(segment)
	_, _ = fmt.Sscanf(name, segmentNames, &s.number, &s.capacity)
	if s.capacity <<= 10; s.name() != name || s.capacity <= 0 || s.capacity > maxUnitBytes || s.capacity%blockBytes != 0 {
		return nil
	}
	return s
}

// read returns all that has been written to the file, in the buffer if that is large enough.
func (s *segment) read(d directory, buffer []byte) ([]byte, error) {
	file, err := d.fs.Open(d.join(s.name()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := int(min(info.Size(), int64(s.capacity)))
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := file.ReadAt(buffer, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return buffer, nil
}

const (
	// maxGrowth is how many zeroes are written ahead when a file has to grow.
	maxGrowth = 256 << 10
	// noBlock is an offset at which there is nothing.
	noBlock = -1
)

// head is the segment that is being written.
//
// A power cut may leave anything at all in the blocks that were being written. So a write never
// touches a block that holds the only copy of a commit. A small commit would then use up a whole
// block, so instead it is added to a copy of the last frame, which is written to another block.
// Once that is synced, the block of the shorter frame is free again.
type head struct {
	*segment // nil until the first write
	file     vfs.File
	queue    queue
	salt     uint64
	echo     echo
	// progressed is called after each sync of a commit that another will follow.
	progressed func()

	// No block at or after used holds a commit. Neither does the one at spare.
	used, spare int
	// tail is the newest frame, which is at tailAt and holds carried. That is noBlock if it may not be extended.
	tail    header
	tailAt  int
	carried []byte
	// buffer is aligned for direct I/O.
	buffer []byte
}

// moveTo goes on in a segment, of which the given number of bytes are in use.
func (h *head) moveTo(d directory, s *segment, used int) error {
	file, err := d.reopen(s.name())
	if err != nil {
		return err
	}
	err = h.close()
	h.segment, h.file = s, d.uncached(file, s.name())
	h.used, h.spare, h.tailAt = used, noBlock, noBlock
	return err
}

func (h *head) close() error {
	if h.file == nil {
		return nil
	}
	return h.file.Close()
}

// room returns how many bytes of records one more frame can have. It is negative if no frame fits.
func (h *head) room() int {
	if h.segment == nil {
		return -headerBytes
	}
	return h.capacity - h.used - headerBytes
}

// append makes the next bytes of a batch durable. If it fails, it has changed only blocks that hold nothing.
func (h *head) append(f header, b *Batch) error {
	added := f.snapshotBytes
	var carried []byte
	extends := h.tailAt != noBlock && f.part == 0 && headerBytes+h.tail.length+f.length <= blockBytes
	if extends {
		f.first = h.tail.first
		f.length += h.tail.length
		f.snapshotBytes += h.tail.snapshotBytes
		carried = h.carried
	}
	at := h.used
	if h.spare != noBlock && f.blocks() == blockBytes {
		at = h.spare
	}
	end := at + f.blocks()
	if end > h.size {
		end = min(end+min(end, maxGrowth), h.capacity)
	}
	buffer := h.bufferOf(end - at)
	records := buffer[headerBytes:][:f.length]
	b.copyTo(records[copy(records, carried):])
	if err := h.write(f, buffer, at); err != nil {
		return err
	}

	if extends {
		h.spare = h.tailAt
	} else if at == h.spare {
		h.spare = noBlock
	}
	h.snapshotBytes += added
	h.tailAt = noBlock
	if f.part == 0 && f.blocks() == blockBytes {
		h.tail, h.tailAt, h.carried = f, at, append(h.carried[:0], records...)
	}
	return nil
}

// write writes and syncs a buffer that has a frame's records in their place, with zeroes after them.
func (h *head) write(f header, buffer []byte, at int) error {
	f.seal(buffer, h.salt)
	clear(buffer[headerBytes+f.length:])
	if err := h.writeWithEcho(f, buffer, at); err != nil {
		return err
	}
	h.size = max(h.size, at+len(buffer))
	h.used = max(h.used, at+f.blocks())
	h.last, h.cursor = f.last, f.cursor
	return nil
}

func (h *head) bufferOf(size int) []byte {
	if size > len(h.buffer) {
		h.buffer = aligned(min(2*size, maxUnitBytes))
	}
	return h.buffer[:size]
}
