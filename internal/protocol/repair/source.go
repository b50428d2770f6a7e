package repair

import (
	"cmp"
	"math"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// Source answers requests from a table, as it is at that moment.
type Source struct {
	Keys   *table.Table
	Limits Limits
	// Unless Streamed is zero, the receiver is being sent all the writes after it.
	Streamed table.Seq
}

// Answer answers as many of a request's questions as fit in one reply, and at least one.
func (s Source) Answer(request *Request) Reply {
	reply := Reply{ID: request.ID}
	room, hashed := s.Limits, 0
	for i, question := range request.Questions {
		if hashed >= s.Limits.hashedKeys() {
			break
		}
		var differs bool
		if question.Digest == 0 {
			differs = question.Copy || s.Keys.LenOf(question.Bucket) > 0
		} else {
			differs, hashed = s.Keys.DigestOf(question.Bucket) != question.Digest, hashed+s.Keys.WorkOf(question.Bucket)
		}
		if differs {
			var difference Difference
			if question.Copy {
				difference = s.collect(question.Bucket, request.Since)
			}
			isFirstCopy := room == s.Limits
			room.Keys, room.Bytes = room.Keys-len(difference.Entries), room.Bytes-difference.bytes()
			overflows := room.Keys < 0 || room.Bytes < 0
			if overflows && !isFirstCopy {
				break
			}
			difference.Question = i
			reply.Differences = append(reply.Differences, difference)
		}
		reply.Answered++
	}
	return reply
}

// collect copies a bucket's entries, unless they would overfill a reply and can be split. The
// finest buckets cannot be, but only somebody who knows the cluster's secret could crowd one.
func (s Source) collect(bucket table.Bucket, since table.Seq) Difference {
	d, bytes, upTo := Difference{Copied: true}, 0, table.Seq(math.MaxUint64)
	if since != 0 {
		upTo = cmp.Or(s.Streamed, upTo)
		d.Kept = make([]table.Tag, 0, min(s.Keys.LenOf(bucket), s.Limits.hashedKeys()))
	}
	fits := func() bool {
		tooLarge := len(d.Entries) > s.Limits.Keys || bytes+tagBytes*len(d.Kept) > s.Limits.Bytes
		return !tooLarge || len(d.Entries)+len(d.Kept) == 1 || bucket.Depth == table.FinestDepth
	}
	bucket.Sift(s.Keys, since, upTo, func(e table.Entry) bool {
		d.Entries, bytes = append(d.Entries, e), bytes+sizeOf(e)
		return fits()
	}, func(tag table.Tag) { d.Kept = append(d.Kept, tag) })
	if !fits() {
		return Difference{}
	}
	return d
}
