package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// If the log's last frame is not whole, the log cannot say whether a power cut tore it, or it was acknowledged and then
// damaged. So no commit ends before another file has its echo. That of a small frame is a copy, which is synced at the same
// time, and from which a start mends the log. That of a large one is a receipt, which is synced afterwards.
const (
	echoName = "ECHO"
	// echoBytes is the largest frame that is copied. The file has two slots of that size, which are
	// written in turn, so that a power cut tears only the newer.
	echoBytes = 256 << 10
)

type echo struct {
	file vfs.File
	// next is the offset of the slot with the older echo.
	next int
}

// echoed is the newest whole echo, or zero.
type echoed struct {
	header
	records []byte
}

// durable returns the last write that is known to have reached the log.
func (e echoed) durable() uint64 {
	if e.part == isReceipt {
		return e.last
	}
	return max(e.last, 1) - 1
}

// open takes a missing file for an empty one. Making it may take ballast, which is not known until the log has been read.
func (e *echo) open(d directory, salt uint64) (newest echoed, err error) {
	if e.file, err = d.reopen(echoName); errors.Is(err, fs.ErrNotExist) {
		return echoed{}, nil
	} else if err != nil {
		return echoed{}, err
	}
	for _, at := range []int{0, echoBytes} {
		slot := make([]byte, echoBytes)
		if _, err := e.file.ReadAt(slot, int64(at)); err != nil && !errors.Is(err, io.EOF) {
			return echoed{}, err
		}
		if h, records, whole := readFrame(slot, salt); whole && h.last > newest.last {
			newest, e.next = echoed{h, records}, echoBytes-at
		}
	}
	e.file = d.uncached(e.file, echoName)
	return newest, nil
}

// make makes the file, if open found none. No commit may come before that.
func (e *echo) make(d directory) error {
	if e.file != nil {
		return nil
	}
	file, err := d.openForWrites(echoName)
	if err != nil {
		return err
	}
	if err := d.sync(); err != nil {
		return errors.Join(err, file.Close())
	}
	e.file = d.uncached(file, echoName)
	return nil
}

// without makes a write that has no echo.
func (e *echo) without(write func() error) error {
	file := e.file
	defer func() { e.file = file }()
	e.file = nil
	return write()
}

func (e *echo) close() error {
	if e.file == nil {
		return nil
	}
	return e.file.Close()
}

// writeWithEcho makes a sealed frame durable. Only one that ends a commit can be acknowledged, and so needs an echo.
func (h *head) writeWithEcho(f header, buffer []byte, at int) (err error) {
	e, frame := &h.echo, write{h.file, buffer, at}
	if e.file == nil || f.part&hasLater != 0 {
		return h.queue.writeAndSync(frame)[0]
	}
	if f.blocks() <= echoBytes {
		errs := h.queue.writeAndSync(write{e.file, buffer[:f.blocks()], e.next}, frame)
		// A want of room is tried again, and must not hide a failure.
		err = cmp.Or(unlessNoRoom(errs[1]), errs[0], errs[1])
	} else if err = h.queue.writeAndSync(frame)[0]; err == nil {
		h.progressed()
		receipt := aligned(blockBytes)
		header{first: f.last, last: f.last, part: isReceipt}.seal(receipt, h.salt)
		err = h.queue.writeAndSync(write{e.file, receipt, e.next})[0]
	}
	if err == nil {
		e.next = echoBytes - e.next
	}
	return err
}
