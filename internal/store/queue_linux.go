//go:build amd64 || arm64

package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/internal/base/invariant"
)

// queue hands the kernel synced writes in one call (io_submit), and learns of their end through Go's poller.
// So no thread is woken to make the second, and none is blocked meanwhile. The zero value is ready for use.
//
// Such a write syncs only its own bytes, and not the rest of the file. The kernel has no write of the queue's, except while writeAndSync is running.
type queue struct {
	// refused is set if the system will not make a context, or might not sync what is written through it.
	refused bool
	context uintptr
	// ended counts the writes that have ended. It is nil unless there is a context.
	ended   *os.File
	endedFd int

	// The kernel is given the addresses of these, so they must not lie on a stack.
	requests [mostWrites]request
	list     [mostWrites]*request
	outcomes [mostWrites]outcome
}

// request is Linux's struct iocb, for a little-endian machine.
type request struct {
	data                      uint64
	_, writeFlags             uint32
	operation, _              uint16
	fd                        uint32
	buffer, length, offset, _ uint64
	flags, endedFd            uint32
}

// outcome is Linux's struct io_event.
type outcome struct {
	data, _   uint64
	result, _ int64
}

const (
	iocbCmdPwrite = 1
	iocbFlagResfd = 1
)

// writeAndSync makes writes durable at the same time, and returns when all have ended.
func (q *queue) writeAndSync(writes ...write) (errs [mostWrites]error) {
	for i, w := range writes {
		// A write through the cache would be made within the call, and so before the other one. And before Linux 6.7,
		// ext4 could end a write that lengthens its file without having synced the new length.
		file, ok := w.file.(*directFile)
		if !ok || w.at+len(w.bytes) > file.size || !q.open(file) {
			return writeAndSyncOnThreads(writes...)
		}
		q.requests[i] = request{data: uint64(i), operation: iocbCmdPwrite, writeFlags: unix.RWF_DSYNC, fd: uint32(file.Fd()),
			buffer: uint64(uintptr(unsafe.Pointer(&w.bytes[0]))), length: uint64(len(w.bytes)), offset: uint64(w.at),
			flags: iocbFlagResfd, endedFd: uint32(q.endedFd)}
		q.list[i] = &q.requests[i]
	}
	taken, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(writes)), uintptr(unsafe.Pointer(&q.list)))
	if errno != 0 {
		return writeAndSyncOnThreads(writes...)
	}
	var results [mostWrites]int64
	for _, o := range q.await(int(taken)) {
		results[o.data] = o.result
	}
	runtime.KeepAlive(writes)
	for i, w := range writes {
		if result := results[i]; result < 0 && syscall.Errno(-result) != syscall.EINTR {
			errs[i] = &fs.PathError{Op: "write", Path: w.file.(*directFile).path, Err: syscall.Errno(-result)}
		} else if result != int64(len(w.bytes)) {
			errs[i] = writeAndSync(w.file, w.bytes, w.at) // It was not taken, or was cut short.
		}
	}
	return errs
}

// await cannot give up, since the kernel would go on writing from a buffer that is used again.
func (q *queue) await(writes int) []outcome {
	var count [8]byte
	for ended := uint64(0); ended < uint64(writes); ended += binary.NativeEndian.Uint64(count[:]) {
		_, err := q.ended.Read(count[:])
		invariant.Check(err == nil, "the count of ended writes can be read")
	}
	n, _, _ := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, 0, uintptr(writes), uintptr(unsafe.Pointer(&q.outcomes)), 0, 0)
	invariant.Check(int(n) == writes, "each write that has ended has an outcome")
	return q.outcomes[:writes]
}

// open reports whether the queue can be used. The file is one that is open for writes.
func (q *queue) open(file *directFile) bool {
	if q.ended != nil || q.refused {
		return !q.refused
	}
	q.refused = true
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return false
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(len(q.list)), uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		_ = unix.Close(fd)
		return false
	}
	q.ended, q.endedFd = os.NewFile(uintptr(fd), "ended writes"), fd
	q.refused = !q.heedsFlags(file)
	return !q.refused
}

// heedsFlags submits a write of nothing, with flags that do not exist. An imitation of Linux that took it would
// ignore the flag that asks for a sync, too.
func (q *queue) heedsFlags(file *directFile) bool {
	q.requests[0] = request{operation: iocbCmdPwrite, writeFlags: math.MaxUint32, fd: uint32(file.Fd())}
	q.list[0] = &q.requests[0]
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&q.list)))
	return errno == unix.EOPNOTSUPP
}

func (q *queue) close() error {
	if q.ended == nil {
		return nil
	}
	err := q.ended.Close()
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		err = errors.Join(err, errno)
	}
	*q = queue{}
	return err
}
