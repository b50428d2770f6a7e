package repair

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Request asks a source which of some buckets differ.
type Request struct {
	// ID is never zero.
	ID uint64
	// Since, unless zero, is a seq up to which the receiver probably has the source's writes.
	Since     table.Seq
	Questions []Question
}

// Question is one of the receiver's buckets.
type Question struct {
	Bucket table.Bucket
	// Digest is zero if the bucket is empty, or is to be copied in any case.
	Digest table.Digest
	// Copy asks for the source's entries, if the bucket differs.
	Copy bool
}

// Reply answers the first few questions of a Request. The zero Reply answers nothing.
type Reply struct {
	ID uint64
	// Answered counts the questions that it answers. Those that are not in Differences are equal.
	Answered    int
	Differences []Difference
}

// Difference is a bucket that differs.
type Difference struct {
	// Question is the bucket's place in the Request.
	Question int
	// Copied says that Entries and Kept are all that the source has in the bucket. It is false if the question
	// did not ask for them, or if they would not fit in a Reply.
	Copied  bool
	Entries []table.Entry
	// Kept stands for the entries that the receiver should have already, in rising order. It is empty unless the Request has a Since.
	Kept []table.Tag
}

// Size returns the number of entries in a Reply, and about how many bytes it takes.
func (r *Reply) Size() (keys, bytes int) {
	for _, d := range r.Differences {
		keys, bytes = keys+len(d.Entries), bytes+d.bytes()
	}
	return keys, bytes
}

func (d *Difference) bytes() int {
	bytes := tagBytes * len(d.Kept)
	for _, e := range d.Entries {
		bytes += sizeOf(e)
	}
	return bytes
}

// The least that a Question, a Difference, an entry and a tag take in a message.
const (
	questionBytes   = 11
	differenceBytes = 4
	entryBytes      = 4
	tagBytes        = 4
)

// Append encodes s.
func (s Summary) Append(b []byte) []byte {
	b = codec.AppendFixed(b, s.Digest)
	b = codec.AppendUint(b, s.Keys)
	return codec.AppendUint(b, s.Bytes)
}

// ReadSummary decodes what Summary.Append wrote.
func ReadSummary(r *codec.Reader) Summary {
	return Summary{Digest: table.Digest(r.Fixed()), Keys: r.UintUpTo(math.MaxInt32), Bytes: r.UintUpTo(math.MaxInt / 4)}
}

// Append encodes q.
func (q *Request) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, q.ID), q.Since)
	b = codec.AppendUint(b, len(q.Questions))
	for _, question := range q.Questions {
		b = codec.AppendUint(b, question.Bucket.Depth)
		b = codec.AppendUint(b, question.Bucket.Index)
		b = codec.AppendFixed(b, question.Digest)
		b = codec.AppendBool(b, question.Copy)
	}
	return b
}

// ReadRequest decodes what Request.Append wrote.
func ReadRequest(r *codec.Reader) Request {
	q := Request{ID: r.Uint(), Since: table.Seq(r.Uint())}
	for n := r.Count(questionBytes); n > 0 && r.Err() == nil; n-- {
		depth := table.Depth(r.UintUpTo(int(table.FinestDepth)))
		bucket := table.Bucket{Depth: depth, Index: r.UintUpTo(depth.Buckets() - 1)}
		q.Questions = append(q.Questions, Question{Bucket: bucket, Digest: table.Digest(r.Fixed()), Copy: r.Bool()})
	}
	return q
}

// Append encodes r.
func (r *Reply) Append(b []byte) []byte {
	b = codec.AppendUint(b, r.ID)
	b = codec.AppendUint(b, r.Answered)
	b = codec.AppendUint(b, len(r.Differences))
	for _, d := range r.Differences {
		b = codec.AppendUint(b, d.Question)
		b = codec.AppendBool(b, d.Copied)
		b = codec.AppendUint(b, len(d.Entries))
		for _, e := range d.Entries {
			b = e.Append(b)
		}
		b = codec.AppendUint(b, tagBytes*len(d.Kept))
		for _, tag := range d.Kept {
			b = binary.LittleEndian.AppendUint32(b, uint32(tag))
		}
	}
	return b
}

// ReadReply decodes what Reply.Append wrote. Keys and values alias the input.
func ReadReply(r *codec.Reader) Reply {
	reply := Reply{ID: r.Uint(), Answered: r.UintUpTo(math.MaxInt32)}
	for n := r.Count(differenceBytes); n > 0 && r.Err() == nil; n-- {
		d := Difference{Question: r.UintUpTo(math.MaxInt32), Copied: r.Bool()}
		r.Require(d.Question < reply.Answered)
		count := r.Count(entryBytes)
		d.Entries = make([]table.Entry, 0, min(count, DefaultLimits.Keys))
		for ; count > 0 && r.Err() == nil; count-- {
			e := table.ReadEntry(r)
			r.Require(!e.Deletes() && e.Fits())
			d.Entries = append(d.Entries, e)
		}
		tags := r.Bytes()
		r.Require(len(tags)%tagBytes == 0)
		for d.Kept = slices.Grow(d.Kept, len(tags)/tagBytes); len(tags) >= tagBytes; tags = tags[tagBytes:] {
			d.Kept = append(d.Kept, table.Tag(binary.LittleEndian.Uint32(tags)))
		}
		reply.Differences = append(reply.Differences, d)
	}
	return reply
}
