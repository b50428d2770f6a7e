package onsale

import (
	"bufio"
	"container/heap"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/codec"
)

// MaxSkew is the most that Replay can allow for. Within it, requests about one hold, which are
// at least think apart, keep their order.
const MaxSkew = think / 2

var errDamaged = errors.New("the record is damaged, or its copy did not finish")

// Saved is what one copy left behind: a record, or only its report in JSON.
type Saved struct {
	Report  *Report
	streams []*cursor
}

// Load reads the report in a file, and indexes its events if it is a record. The file must stay
// open for Replay.
func Load(file io.ReaderAt) (*Saved, error) {
	s := &Saved{Report: new(Report)}
	whole := bufio.NewReader(io.NewSectionReader(file, 0, 1<<62))
	if magic, _ := whole.Peek(len(recordMagic)); string(magic) != recordMagic {
		if err := json.NewDecoder(whole).Decode(s.Report); err != nil || len(s.Report.Copies) == 0 {
			return nil, errors.New("neither a record nor a report of tutti bench")
		}
		return s, nil
	}
	for at := int64(len(recordMagic)); ; {
		var header [chunkHeader]byte
		if _, err := file.ReadAt(header[:], at); err != nil {
			return nil, errDamaged
		}
		number := binary.BigEndian.Uint32(header[:])
		c := chunk{at + chunkHeader, binary.BigEndian.Uint32(header[4:]), binary.BigEndian.Uint32(header[8:])}
		if number == reportStream {
			payload, err := c.read(file, nil)
			if err != nil {
				return nil, err
			}
			return s, json.Unmarshal(payload, s.Report)
		}
		if number >= 2*maxWorkers {
			return nil, errDamaged
		}
		for len(s.streams) <= int(number) {
			s.streams = append(s.streams, &cursor{file: file, answers: len(s.streams)%2 == 1})
		}
		s.streams[number].chunks = append(s.streams[number].chunks, c)
		at = c.at + int64(c.length)
	}
}

type chunk struct {
	at               int64
	length, checksum uint32
}

func (c chunk) read(file io.ReaderAt, buf []byte) ([]byte, error) {
	if c.length > 1<<30 {
		return nil, errDamaged
	}
	buf = append(buf[:0], make([]byte, c.length)...)
	if n, _ := file.ReadAt(buf, c.at); n < len(buf) || crc32.ChecksumIEEE(buf) != c.checksum {
		return nil, errDamaged
	}
	return buf, nil
}

// cursor walks one stream, and stops at the events whose row is part, modulo parts.
type cursor struct {
	part, parts int32

	file    io.ReaderAt
	answers bool
	chunks  []chunk
	buf     []byte
	reader  codec.Reader
	latest  int64
	event   event
}

// next moves to the next event, and dates its sending earlier by skew. That is all it takes to
// compare two machines' times safely, since every rule sets a sending against an answer.
func (c *cursor) next(rows int, skew time.Duration) (ok bool, err error) {
	for {
		if ok, err = c.decode(rows); !ok || c.event.block.row%c.parts == c.part {
			c.event.sent -= int64(skew)
			return ok, err
		}
	}
}

func (c *cursor) decode(rows int) (ok bool, err error) {
	for !c.reader.More() {
		if len(c.chunks) == 0 {
			return false, nil
		}
		if c.buf, err = c.chunks[0].read(c.file, c.buf); err != nil {
			return false, err
		}
		c.chunks, c.reader = c.chunks[1:], codec.NewReader(c.buf)
	}
	e := &c.event
	if e.decode(&c.reader, c.latest, c.answers); c.reader.Err() != nil || uint(e.block.row) >= uint(rows) {
		return false, errDamaged
	}
	c.latest = e.time()
	return true, nil
}

// cursors is a heap with the earliest event on top.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].event.time() < h[j].event.time() }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }
func (h *cursors) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

// Replay merges what copies of a sale saved. If that is the record of every copy, it also checks
// every answer against all their writes, allowing for clocks that differed by up to skew.
func Replay(ctx context.Context, skew time.Duration, saved ...*Saved) (*Report, error) {
	if skew < 0 || skew > MaxSkew {
		return nil, fmt.Errorf("the skew must be from 0 to %v: synchronize the machines' clocks", MaxSkew)
	}
	var reports []*Report
	var streams []*cursor
	records := 0
	for _, s := range saved {
		reports, streams = append(reports, s.Report), append(streams, s.streams...)
		records += min(len(s.streams), 1)
	}
	merged, err := Merge(reports...)
	if err != nil || records == 0 {
		return merged, err
	}
	if records != merged.Config.Copies {
		return nil, fmt.Errorf("checking across copies needs all %d records, but %d were given", merged.Config.Copies, records)
	}
	checker := newChecker(&merged.Config, everyCopy)
	// Rows are judged apart, so each core takes some.
	var replays errgroup.Group
	parts := int32(min(runtime.GOMAXPROCS(0), 8))
	for part := range parts {
		// The extra nanosecond puts a write's sending before its answer even if their times are equal.
		replays.Go(func() error { return replay(ctx, checker, streams, skew+1, part, parts) })
	}
	if err := replays.Wait(); err != nil {
		return nil, err
	}
	// What a copy found by itself has been found again, except for what the skew excuses.
	if checker.verdict.Total() > merged.Verdict.Total() {
		merged.Verdict = checker.verdict
	}
	merged.CrossChecked = true
	return merged, nil
}

func replay(ctx context.Context, checker *checker, streams []*cursor, skew time.Duration, part, parts int32) error {
	var open cursors
	for _, stream := range streams {
		c := *stream
		c.part, c.parts = part, parts
		if ok, err := c.next(len(checker.rows), skew); err != nil {
			return err
		} else if ok {
			heap.Push(&open, &c)
		}
	}
	for len(open) > 0 && ctx.Err() == nil {
		checker.observe(&open[0].event)
		if ok, err := open[0].next(len(checker.rows), skew); err != nil {
			return err
		} else if ok {
			heap.Fix(&open, 0)
		} else {
			heap.Pop(&open)
		}
	}
	return ctx.Err()
}
