package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A log file is records with consecutive numbers, from its start:
//
//	checksum of the rest (4), length of the batch (4), commit number (8), batch
//
// Files are written over again and again, because a sync that changes no metadata is cheaper.
// What an earlier use left behind has lower numbers. Checksums start from the store's own
// random salt, so that no client's value among those leftovers can pass for a record.
const (
	headerBytes = 16
	// blockBytes is the alignment that direct I/O needs.
	blockBytes = 4 << 10
	// maxGrowth is how many zeroes are written ahead when a file has to grow.
	maxGrowth = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type logFile struct {
	file vfs.File
	salt uint32
	size int // of the file
	// image is the file's records. It supplies the start of the block that a write begins in,
	// and saves a checkpoint from reading the disk.
	image []byte
}

// openLog reads a log file, and keeps in its image the records that are whole.
func openLog(disk vfs.FS, path string, salt uint32) (*logFile, error) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	l := &logFile{file: file, salt: salt}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		l.size = int(info.Size())
		l.image = make([]byte, l.size)
		_, err = file.ReadAt(l.image, 0)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	l.image = l.image[:l.intactBytes()]
	bypassCache(file)
	return l, nil
}

func (l *logFile) intactBytes() (end int) {
	var last uint64
	for number, record := range records(l.image) {
		if end > 0 && number != last+1 || binary.LittleEndian.Uint32(record) != l.checksum(record) {
			break
		}
		end, last = end+len(record), number
	}
	return end
}

// records yields the number and the bytes of whatever has the shape of a record.
func records(image []byte) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for rest := image; len(rest) >= headerBytes; {
			size := headerBytes + int(binary.LittleEndian.Uint32(rest[4:]))
			if size > len(rest) || !yield(binary.LittleEndian.Uint64(rest[8:]), rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

func (l *logFile) checksum(record []byte) uint32 { return crc32.Update(l.salt, castagnoli, record[4:]) }

// append makes one record durable.
func (l *logFile) append(number uint64, batch []byte) error {
	start := len(l.image)
	end := start + headerBytes + len(batch)
	from, to := start/blockBytes*blockBytes, wholeBlocks(end)
	if to > l.size {
		to += min(to, maxGrowth)
	}
	if to > cap(l.image) {
		l.image = append(aligned(imageCapacity(to)), l.image...)
	}
	l.image = l.image[:end]
	record := l.image[start:]
	binary.LittleEndian.PutUint32(record[4:], uint32(len(batch)))
	binary.LittleEndian.PutUint64(record[8:], number)
	copy(record[headerBytes:], batch)
	binary.LittleEndian.PutUint32(record, l.checksum(record))
	clear(l.image[end:to])

	if _, err := l.file.WriteAt(l.image[from:to], int64(from)); err != nil {
		return err
	}
	l.size = max(l.size, to)
	return l.file.SyncData()
}

// imageCapacity grows in large steps, since each step copies the image while commits wait. It pauses
// at what a log needs as long as checkpoints keep up.
func imageCapacity(needed int) int {
	const usual = logBytes + 2*maxGrowth
	if needed <= usual {
		return min(4*needed, usual)
	}
	return 2 * needed
}

// rewind starts the file again. Its records must be in a checkpoint.
func (l *logFile) rewind() {
	if l.image = l.image[:0]; cap(l.image) > 2*logBytes {
		l.image = nil
	}
}

func wholeBlocks(n int) int { return (n + blockBytes - 1) / blockBytes * blockBytes }

// aligned returns an empty slice that starts on a block.
func aligned(capacity int) []byte {
	b := make([]byte, capacity+blockBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % blockBytes)
	return b[skip : skip : skip+capacity]
}
