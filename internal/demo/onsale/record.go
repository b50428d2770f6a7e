package onsale

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"io"
	"sync"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A record is its magic and then chunks: a stream's number, a length and a checksum, each of four
// bytes, and events. Every worker has two streams, each in order of time: the writes that it sent,
// and the answers that it got. The last chunk is the copy's report, in JSON.
const (
	recordMagic  = "tutti on-sale record 1\n"
	chunkHeader  = 12
	chunkBytes   = 32 << 10
	reportStream = 1<<32 - 1
)

type recordWriter struct {
	mu        sync.Mutex
	to        io.Writer
	err       error
	recorders []*recorder
}

func newRecordWriter(to io.Writer) *recordWriter {
	r := &recordWriter{to: to}
	_, r.err = io.WriteString(to, recordMagic)
	return r
}

func (r *recordWriter) write(stream uint32, payload []byte) {
	header := binary.BigEndian.AppendUint32(make([]byte, 0, chunkHeader), stream)
	header = binary.BigEndian.AppendUint32(header, uint32(len(payload)))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(payload))
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, part := range [][]byte{header, payload} {
		if r.err == nil {
			_, r.err = r.to.Write(part)
		}
	}
}

func (r *recordWriter) close(report *Report) error {
	for _, rec := range r.recorders {
		rec.flush(&rec.sends)
		rec.flush(&rec.answers)
	}
	payload, err := json.Marshal(report)
	if err != nil {
		return err
	}
	r.write(reportStream, payload)
	return r.err
}

// recorder is one worker's part of a record.
type recorder struct {
	to             *recordWriter
	sends, answers stream
}

type stream struct {
	number uint32
	chunk  []byte
	latest int64
}

func (r *recordWriter) recorder(worker int) *recorder {
	rec := &recorder{to: r, sends: stream{number: uint32(2 * worker)}, answers: stream{number: uint32(2*worker + 1)}}
	r.recorders = append(r.recorders, rec)
	return rec
}

func (r *recorder) flush(s *stream) {
	r.to.write(s.number, s.chunk)
	s.chunk = s.chunk[:0]
}

func (r *recorder) add(e *event) {
	s := &r.answers
	if e.ended == 0 {
		s = &r.sends
	}
	s.chunk, s.latest = e.append(s.chunk, s.latest), e.time()
	if len(s.chunk) >= chunkBytes {
		r.flush(s)
	}
}

func (e *event) time() int64 { return max(e.sent, e.ended) }

// append encodes an event as a list of numbers:
//
//	its time, less that of the previous event
//	the row, the first seat (5 bits), the count (5 bits) and the kind (2 bits), in one number
//	of an answer: how long it took
//	of a write: its hold, outcome and version
//	of a read, for each run of seats that show the same: the length, sold (1 bit) and
//	taken (1 bit), in one number; then, if taken, the hold and version
func (e *event) append(b []byte, previous int64) []byte {
	b = codec.AppendUint(b, uint64(e.time()-previous))
	b = codec.AppendUint(b, uint64(e.block.row)<<12|uint64(e.block.first)<<7|uint64(e.block.count)<<2|uint64(e.kind))
	if e.ended != 0 {
		b = codec.AppendUint(b, uint64(e.ended-e.sent))
	}
	if e.kind != Read {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, e.id), e.outcome), e.version)
	}
	for seen := e.seen; len(seen) > 0; {
		s, run := seen[0], sameAsFirst(seen)
		switch {
		case s.id == 0:
			b = codec.AppendUint(b, uint64(run<<2))
		case s.sold:
			b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, uint64(run<<2|3)), s.id), s.version)
		default:
			b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, uint64(run<<2|1)), s.id), s.version)
		}
		seen = seen[run:]
	}
	return b
}

// decode replaces an event with the next of its stream.
func (e *event) decode(r *codec.Reader, previous int64, answer bool) {
	at, where := previous+int64(r.Uint()), r.Uint()
	*e = event{kind: Kind(where & 3), sent: at, seen: e.seen[:0],
		block: block{row: int32(where >> 12), first: uint8(where >> 7 & 31), count: uint8(where >> 2 & 31)}}
	if answer {
		e.sent, e.ended = at-int64(r.Uint()), at
	}
	if e.kind != Read {
		e.id, e.outcome, e.version = holdID(r.Uint()), Outcome(r.Uint()), r.Uint()
		return
	}
	for len(e.seen) < int(e.block.count) {
		head := r.Uint()
		s := sighting{sold: head&2 != 0}
		if head&1 != 0 {
			s.id, s.version = holdID(r.Uint()), r.Uint()
		}
		for range max(head>>2&31, 1) {
			e.seen = append(e.seen, s)
		}
	}
}
