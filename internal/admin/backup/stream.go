// Package backup copies a live cluster's keys to a directory, and from there into a new
// cluster. journal/backup.md gives the reasons.
package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// An ensemble's keys are one stream, on the wire and in its file: chunks of entries, each after
// its length; an empty chunk; and a checksum of the entries, which also shows that the stream was not
// cut short. The leader ends a stream only if its entries match the digest that it had for them, so the
// whole way from its memory is checked. That digest cannot be the checksum, since it needs the
// cluster's secret, which stays out of backups.
const (
	lengthBytes   = 4
	digestBytes   = 8
	chunkBytes    = 64 << 10
	maxChunkBytes = chunkBytes + 3*table.MaxValueBytes
)

var errMismatch = errors.New("its keys do not match their digest")

func checksum(e table.Entry) table.Digest { return table.Hasher{}.Digest(e) }

// Write sends the keys that are live in a leader's snapshot to w, a chunk at a time.
func Write(w io.Writer, s table.Snapshot) error {
	chunk := make([]byte, lengthBytes)
	flush := func() error {
		binary.LittleEndian.PutUint32(chunk, uint32(len(chunk)-lengthBytes))
		_, err := w.Write(chunk)
		chunk = chunk[:lengthBytes]
		return err
	}
	var digest, sum table.Digest
	for e := range s.All() {
		digest += s.Hasher().Digest(e)
		e, live := s.Portable(e)
		if !live {
			continue
		}
		sum += checksum(e)
		if len(chunk) >= chunkBytes {
			if err := flush(); err != nil {
				return err
			}
		}
		chunk = e.Append(chunk)
	}
	if digest != s.Digest() {
		return errMismatch
	}
	if len(chunk) > lengthBytes {
		if err := flush(); err != nil {
			return err
		}
	}
	_, err := w.Write(codec.AppendFixed(make([]byte, lengthBytes), sum))
	return err
}

// read visits the entries of a stream, which are valid during the visit. They can be trusted
// only once it has returned nil.
func read(r io.Reader, visit func(table.Entry) error) error {
	var (
		buffer []byte
		sum    table.Digest
	)
	next := func(n int) (err error) {
		buffer, err = readMore(r, buffer[:0], n)
		return err
	}
	for {
		if err := next(lengthBytes); err != nil {
			return err
		}
		length := binary.LittleEndian.Uint32(buffer)
		if length == 0 {
			break
		} else if length > maxChunkBytes {
			return codec.ErrMalformed
		}
		if err := next(int(length)); err != nil {
			return err
		}
		if err := Entries(buffer, func(e table.Entry) error { sum += checksum(e); return visit(e) }); err != nil {
			return err
		}
	}
	if err := next(digestBytes); err != nil {
		return err
	}
	digest := table.Digest(binary.LittleEndian.Uint64(buffer))
	if next(1) == nil {
		return errors.New("it goes on after its end")
	}
	if digest != sum {
		return errMismatch
	}
	return nil
}

// readMore appends just n bytes to b.
func readMore(r io.Reader, b []byte, n int) ([]byte, error) {
	b = slices.Grow(b, n)[:len(b)+n]
	_, err := io.ReadFull(r, b[len(b)-n:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("it ends too soon: %w", err)
	}
	return b, err
}

// Entries visits a run of encoded entries, which alias it.
func Entries(encoded []byte, visit func(table.Entry) error) error {
	return changes(encoded, func(e table.Entry) error {
		if e.Deletes() {
			return codec.ErrMalformed
		}
		return visit(e)
	})
}

// changes is Entries for a run that may also delete keys.
func changes(encoded []byte, visit func(table.Entry) error) error {
	for r := codec.NewReader(encoded); r.More(); {
		e := table.ReadEntry(&r)
		if r.Require(e.Fits()); r.Err() != nil {
			return r.Err()
		}
		if err := visit(e); err != nil {
			return err
		}
	}
	return nil
}
