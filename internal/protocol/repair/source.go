package repair

import "github.com/brightgate/tutti/internal/protocol/kv"

// Source answers requests from a table, as it is at that moment.
type Source struct {
	Keys   *kv.Table
	Limits Limits
}

// Answer answers as many of a request's questions as fit in one reply, and at least one.
func (s Source) Answer(request *Request) Reply {
	reply := Reply{ID: request.ID}
	room, hashed := s.Limits, 0
	for i, question := range request.Questions {
		if hashed >= s.Limits.hashedKeys() {
			break
		}
		hashed += s.Keys.WorkOf(question.Bucket)
		if s.Keys.DigestOf(question.Bucket) != question.Digest {
			difference := Difference{Question: i}
			if question.Copy {
				difference.Entries, difference.Copied = s.collect(question.Bucket)
			}
			isFirstCopy := room == s.Limits
			room.Keys -= len(difference.Entries)
			for _, e := range difference.Entries {
				room.Bytes -= sizeOf(e)
			}
			overflows := room.Keys < 0 || room.Bytes < 0
			if overflows && !isFirstCopy {
				break
			}
			reply.Differences = append(reply.Differences, difference)
		}
		reply.Answered++
	}
	return reply
}

// collect returns a bucket's entries, unless they would overfill a reply and can be split. The
// finest buckets cannot be, but only somebody who knows the cluster's secret could crowd one.
func (s Source) collect(bucket kv.Bucket) (entries []kv.Entry, ok bool) {
	bytes := 0
	for e := range s.Keys.In(bucket) {
		entries = append(entries, e)
		bytes += sizeOf(e)
		tooLarge := len(entries) > s.Limits.Keys || bytes > s.Limits.Bytes
		if tooLarge && len(entries) > 1 && bucket.Depth < kv.FinestDepth {
			return nil, false
		}
	}
	return entries, true
}
