package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A log file holds frames. A frame is one or more consecutive commits, and starts on a block:
//
//	checksum of the rest (4), length of the changes (4), salt (8), first commit (8), last commit (8), changes
//
// A power cut may leave anything at all in the blocks that were being written. So a write never
// touches a block that holds the only copy of a commit. A small commit would then use up a whole
// block, so instead it is added to a copy of the last frame, which is written to another block.
// Once that is synced, the block of the shorter frame is free again.
//
// Files are written over again and again, because a sync that changes no metadata is cheaper.
// What an earlier use left behind has lower numbers. The salt is the store's own random number,
// so no client's value among those leftovers can pass for a frame.
const (
	headerBytes = 32
	// blockBytes is the most that a disk is assumed to tear together, and the alignment that direct I/O needs.
	blockBytes = 4 << 10
	// maxGrowth is how many zeroes are written ahead when a file has to grow.
	maxGrowth = 256 << 10
	// noBlock is an offset at which there is nothing.
	noBlock = -1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type frame struct {
	log         *logFile
	at          int // its offset in the file
	first, last uint64
	changes     []byte
}

func (f frame) end() int { return f.at + wholeBlocks(headerBytes+len(f.changes)) }

type logFile struct {
	file vfs.File
	path string
	salt uint64
	// size is that of the file. The filesystem has promised it reserved bytes, which may be more.
	size, reserved int

	// changes is every commit since the file was rewound, which saves a checkpoint from reading
	// the disk. last is the number of the newest, or zero.
	changes []byte
	last    uint64
	// removesSince is when the first commit that removes anything was added, or zero.
	removesSince time.Time

	// No block at or after used holds a commit. Neither does the one at spare.
	used, spare int
	// tail is the newest frame. Its offset is noBlock if it may not be extended.
	tail frame
	// buffer is aligned for direct I/O.
	buffer []byte
}

func openLog(disk vfs.FS, path string, salt uint64) (*logFile, error) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	l := &logFile{file: file, path: path, salt: salt, size: int(info.Size()), reserved: int(info.Size())}
	l.rewind()
	return l, nil
}

// load returns every whole frame that goes beyond a checkpoint, and keeps their blocks from being used again.
func (l *logFile) load(checkpointed uint64) ([]frame, error) {
	contents := make([]byte, l.size)
	if _, err := l.file.ReadAt(contents, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var frames []frame
	for at := 0; at+headerBytes <= len(contents); at += blockBytes {
		if f, whole := l.frameAt(contents, at); whole && f.last > checkpointed {
			frames = append(frames, f)
			l.used = max(l.used, f.end())
		}
	}
	if len(frames) == 0 {
		return nil, nil
	}
	// The last process may have died between a write and its sync.
	return frames, l.file.SyncData()
}

func (l *logFile) frameAt(contents []byte, at int) (f frame, whole bool) {
	b := contents[at:]
	size := headerBytes + int(binary.LittleEndian.Uint32(b[4:]))
	if binary.LittleEndian.Uint64(b[8:]) != l.salt || size > len(b) {
		return frame{}, false
	}
	f = frame{log: l, at: at, first: binary.LittleEndian.Uint64(b[16:]), last: binary.LittleEndian.Uint64(b[24:]), changes: b[headerBytes:size]}
	return f, binary.LittleEndian.Uint32(b) == crc32.Checksum(b[4:size], castagnoli)
}

func (l *logFile) empty() bool { return l.last == 0 }

// append makes one commit durable. If it fails, it has changed only blocks that hold nothing.
func (l *logFile) append(number uint64, batch []byte) error {
	f := frame{log: l, at: l.used, first: number, last: number}
	var carried []byte
	extends := l.tail.at != noBlock && headerBytes+len(l.tail.changes)+len(batch) <= blockBytes
	if extends {
		f.first = l.tail.first
		carried = l.tail.changes
	}
	length := len(carried) + len(batch)
	if l.spare != noBlock && headerBytes+length <= blockBytes {
		f.at = l.spare
	}
	if err := l.write(f, carried, batch); err != nil {
		return err
	}

	l.remember(number, batch)
	f.changes = l.changes[len(l.changes)-length:]
	if extends {
		l.spare = l.tail.at
	} else if f.at == l.spare {
		l.spare = noBlock
	}
	l.used = max(l.used, f.end())
	l.tail = f
	return nil
}

// write writes and syncs a frame whose changes come in two pieces.
func (l *logFile) write(f frame, carried, batch []byte) error {
	frameBytes := headerBytes + len(carried) + len(batch)
	end := f.at + wholeBlocks(frameBytes)
	if end > l.size {
		ahead := end + min(end, maxGrowth)
		if end <= l.reserved {
			ahead = max(end, min(ahead, l.reserved/blockBytes*blockBytes))
		}
		end = ahead
	}
	b := l.bufferOf(end - f.at)
	binary.LittleEndian.PutUint32(b[4:], uint32(frameBytes-headerBytes))
	binary.LittleEndian.PutUint64(b[8:], l.salt)
	binary.LittleEndian.PutUint64(b[16:], f.first)
	binary.LittleEndian.PutUint64(b[24:], f.last)
	copy(b[headerBytes:], carried)
	appendGently(b[:headerBytes+len(carried)], batch)
	var sum uint32
	for step := range slices.Chunk(b[4:frameBytes], longestStep) {
		sum = crc32.Update(sum, castagnoli, step)
	}
	binary.LittleEndian.PutUint32(b, sum)
	clear(b[frameBytes:])

	if _, err := l.file.WriteAt(b, int64(f.at)); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	l.size = max(l.size, end)
	l.reserved = max(l.reserved, end)
	return nil
}

func (l *logFile) bufferOf(size int) []byte {
	const largestKept = 2 << 20
	if size > largestKept {
		return aligned(size)
	}
	if size > len(l.buffer) {
		l.buffer = aligned(min(2*size, largestKept))
	}
	return l.buffer[:size]
}

func (l *logFile) remember(last uint64, changes []byte) {
	if needed := len(l.changes) + len(changes); needed > cap(l.changes) {
		l.changes = appendGently(make([]byte, 0, changesCapacity(needed)), l.changes)
	}
	l.changes = appendGently(l.changes, changes)
	l.last = last
}

// longestStep bounds what is copied or summed at once. Go cannot interrupt either, so a collection that starts
// or ends meanwhile keeps the whole process waiting, and its heartbeats too.
const longestStep = 256 << 10

// appendGently is append for a slice that has room, in steps between which the goroutine can be stopped.
func appendGently(to, from []byte) []byte {
	for step := range slices.Chunk(from, longestStep) {
		to = appendStep(to, step)
	}
	return to
}

// appendStep is a call of its own, since the start of one is where a goroutine notices that it must stop.
//
//go:noinline
func appendStep(to, step []byte) []byte { return append(to, step...) }

// changesCapacity grows in large steps, since each step copies the changes while commits wait. It
// pauses at what a log needs as long as checkpoints keep up.
func changesCapacity(needed int) int {
	const usual = maxUnitBytes + 2*maxGrowth
	if needed <= usual {
		return min(4*needed, usual)
	}
	return needed + min(needed, maxLogUnits*maxUnitBytes)
}

// reserve has the filesystem set blocks aside, so that the log can grow into them on a full disk.
func (l *logFile) reserve(bytes int) error {
	if bytes <= l.reserved {
		return nil
	}
	err := l.file.Preallocate(0, int64(bytes))
	if err == nil {
		l.reserved = bytes
	}
	return err
}

// cut shortens a file that has been rewound, if it can be, as one on a real disk can.
func (l *logFile) cut(size int) error {
	file, ok := l.file.(interface{ Truncate(size int64) error })
	if !ok {
		return nil
	}
	if err := file.Truncate(int64(size)); err != nil {
		return err
	}
	l.size = size
	l.reserved = size
	return nil
}

// rewind starts the file again. Its commits must be in a checkpoint.
func (l *logFile) rewind() {
	l.changes = l.changes[:0]
	if cap(l.changes) > 2*maxUnitBytes {
		l.changes = nil
	}
	l.last = 0
	l.removesSince = time.Time{}
	l.used = 0
	l.spare = noBlock
	l.tail = frame{at: noBlock}
}

func wholeBlocks(n int) int { return (n + blockBytes - 1) / blockBytes * blockBytes }

// aligned returns a slice that starts on a block.
func aligned(size int) []byte {
	b := make([]byte, size+blockBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % blockBytes)
	return b[skip : skip+size]
}
