package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A batch of an import ends at so many items or bytes. Other requests wait for the ensemble while it is written.
const itemsPerBatch, bytesPerBatch = 128, 64 << 10

// A Show is a file to import that has been read in full and found whole. It implements bulk.File. Its items lie in a temporary
// file, by ensemble, so nothing is sent but what was checked.
type Show struct {
	kv.Job
	// Keys counts its items, and Outside those that lack the prefix.
	Keys, Outside int
	// Needs is about how much memory one copy of them takes.
	Needs int64
	// At says when it was exported, if the file does.
	At time.Time
	// These are as in Line.
	Cluster, ClosedSlots string
	// Skipped counts the lines above a CSV file's header.
	Skipped int

	spool   *os.File
	out     *bufio.Writer
	size    int64
	scratch []byte
	// piles has each ensemble's, in the order in which they are written. Pending is the bytes that they have not spooled yet.
	piles   [][pileCount]pile
	pending int
	// flaw names a line that is damaged, or for which the prefix of a CSV file cannot be told from its keys.
	flaw    error
	isUTF16 bool
	// outsidePools has the encoded items of those, by their keys.
	outsidePools map[string][]byte
}

const (
	earlyItems = iota
	durations
	pileCount
)

type pile struct {
	spooled []extent
	open    bulk.Batch
}

// An extent is a batch in the spool.
type extent struct {
	at           int64
	bytes, count int32
	strays, late bool
}

// ReadShow reads an export or a CSV file. The prefix, unless it is nil, is the one that the operator expects.
// It calls progress with the number of bytes that it has read.
func ReadShow(ctx context.Context, file io.Reader, prefix *string, ensembles int, progress func(read int64)) (*Show, error) {
	spool, err := os.CreateTemp("", "tutti-import-")
	if err != nil {
		return nil, spoolError(err)
	}
	_ = os.Remove(spool.Name()) // Where an open file cannot be removed, Close does it.
	s := &Show{spool: spool, out: bufio.NewWriterSize(spool, blockBytes), piles: make([][pileCount]pile, ensembles), outsidePools: map[string][]byte{}}
	raw := bufio.NewReader(&meteredReader{Reader: file, ctx: ctx, progress: progress})
	mark, _ := raw.Peek(2)
	s.isUTF16 = string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	text := transform.NewReader(raw, unicode.BOMOverride(transform.Nop))
	if err := s.fill(bufio.NewReaderSize(text, blockBytes), prefix); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close lets go of the temporary file.
func (s *Show) Close() {
	s.spool.Close()
	_ = os.Remove(s.spool.Name())
}

func spoolError(err error) error {
	return fmt.Errorf("the import needs a temporary file of about the size of yours; set TMPDIR to a directory with room: %w", err)
}

type meteredReader struct {
	io.Reader
	ctx      context.Context
	progress func(int64)
	read     int64
}

func (r *meteredReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if r.read += int64(n); r.read>>20 != (r.read-int64(n))>>20 {
		r.progress(r.read)
	}
	return n, cmp.Or(r.ctx.Err(), err)
}

func (s *Show) fill(in *bufio.Reader, prefix *string) error {
	read := s.readCSV
	switch start, _ := in.Peek(blockBytes); {
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return errors.New("the file is compressed; pipe it through gunzip, and give - for its name")
	case bytes.HasPrefix(start, []byte("PK\x03\x04")):
		return errors.New(`the file is a workbook or a zip archive; unpack it, or save it as "CSV UTF-8"`)
	case startOfJSON.Match(start) && bytes.TrimSpace(start)[0] == '[':
		return errors.New("the file is a JSON array; put each of its objects on a line, as `jq -c '.[]'` does")
	case startOfJSON.Match(start):
		read = s.readExport
	}
	if err := read(in, prefix); err != nil {
		return err
	}
	s.spoolAll()
	if err := s.out.Flush(); err != nil {
		return spoolError(err)
	}
	return cmp.Or(s.finish(), s.flaw)
}

// add takes a checked item, and whether it or its pool lacks the prefix. The digest covers the items as the file has them, and
// their order, but not how the file spells them, or how many ensembles there are.
func (s *Show) add(item *bulk.Item, strays bool) {
	s.scratch = item.Append(s.scratch[:0])
	s.File += xxh3.Hash(s.scratch)
	if mended := []byte("\ufffd"); s.isUTF16 && s.flaw == nil && bytes.Contains(slices.Concat(item.Key, item.Value, item.Pool), mended) {
		s.flaw = &lineError{item.Line, errors.New("it has half a UTF-16 character, or the mark U+FFFD for one; mend it, or save the file as UTF-8")}
	}
	item.Guarded = item.Guarded || !s.IsExport // A CSV file cannot say which of its rows are sales.
	piles := &s.piles[slot.Ensemble(slot.Of(item.Key), len(s.piles))]
	p := &piles[earlyItems]
	if item.Timer.IsDuration() {
		p = &piles[durations]
	} else if item.Form == table.PoolForm && strays {
		s.outsidePools[string(item.Key)] = slices.Clone(s.scratch)
	}
	s.Needs += table.RoomFor(len(item.Key), len(item.Value)+len(item.Pool), item.Timer, item.Reserve)
	s.pending -= len(p.open.Items)
	p.open = bulk.Batch{Items: item.Append(p.open.Items), Count: p.open.Count + 1, Late: item.Timer.IsDuration(), Strays: p.open.Strays || strays}
	s.Keys, s.pending = s.Keys+1, s.pending+len(p.open.Items)
	if p.open.Count == itemsPerBatch || len(p.open.Items) >= bytesPerBatch {
		s.spoolBatch(p)
	} else if s.pending >= 4*pendingBytes {
		s.spoolAll()
	}
}

func (s *Show) spoolBatch(p *pile) {
	if b := p.open; b.Count > 0 {
		_, _ = s.out.Write(b.Items) // Flush returns the first error.
		p.spooled = append(p.spooled, extent{s.size, int32(len(b.Items)), int32(b.Count), b.Strays, b.Late})
		s.size, s.pending, p.open = s.size+int64(len(b.Items)), s.pending-len(b.Items), bulk.Batch{}
	}
}

func (s *Show) spoolAll() {
	for i := range s.piles {
		for j := range pileCount {
			s.spoolBatch(&s.piles[i][j])
		}
	}
}

// Batches implements bulk.File.
func (s *Show) Batches(ensemble int) iter.Seq2[bulk.Batch, error] {
	return func(yield func(bulk.Batch, error) bool) {
		piles, from := &s.piles[ensemble], 0
		for _, e := range slices.Concat(piles[earlyItems].spooled, piles[durations].spooled) {
			b := bulk.Batch{From: from, Count: int(e.count), Items: make([]byte, e.bytes), Late: e.late, Strays: e.strays}
			_, err := s.spool.ReadAt(b.Items, e.at)
			if err == nil && b.Strays {
				b.Pools = s.outsidePoolsOf(b.Items)
			}
			if from += b.Count; !yield(b, err) {
				return
			}
		}
	}
}

func (s *Show) outsidePoolsOf(items []byte) (pools []byte) {
	seen := map[string]bool{}
	for r := codec.NewReader(items); r.More(); {
		item := bulk.ReadItem(&r)
		if key := string(item.PoolKey()); !seen[key] {
			seen[key], pools = true, append(pools, s.outsidePools[key]...)
		}
	}
	return pools
}

// finish looks for lines that contradict each other, one ensemble at a time.
func (s *Show) finish() error {
	var first *lineError
	for ensemble := range s.piles {
		seen := newSightings()
		for batch, err := range s.Batches(ensemble) {
			if err != nil {
				return spoolError(err)
			}
			for r := codec.NewReader(batch.Items); r.More(); {
				item := bulk.ReadItem(&r)
				seen.note(&item)
			}
		}
		for key, pool := range seen.pools {
			if !pool.hasLine {
				s.Needs += table.RoomFor(len(key), 0, 0, 0)
			}
		}
		first = earlier(first, seen.firstError())
	}
	if s.File = max(s.File, 1); first != nil {
		return first
	}
	return nil
}

type lineError struct {
	line  int
	cause error
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %v", e.line, e.cause) }

var errNoKeys = errors.New("the file has no keys")

// A CSV file may begin with a hash tag, but not with a brace and a quote.
var startOfJSON = regexp.MustCompile(`^[\s[]*\{\s*"`)
