package repair

import (
	"math/bits"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// splitBits says into how many pieces a bucket that differs is split: 2^splitBits at most.
const splitBits = 4

// Receiver decides what to ask a source for, and turns the replies into changes. It has one request
// outstanding at a time. Between its calls, the receiving table and the source may both change.
type Receiver struct {
	limits Limits
	// since is that of the Requests of the first pass, and zero from then on.
	since table.Seq

	// A pass starts from the buckets at depth, of which it has begun so many.
	depth table.Depth
	begun int
	// pending is a stack of buckets that this pass must still ask about. Taking the finest first
	// keeps it short.
	pending []table.Bucket
	// leafDepth is where splitting stops and copying starts.
	leafDepth table.Depth

	// request has questions only while it awaits its reply.
	request Request
}

// NewReceiver returns a Receiver whose requests are numbered from just after lastID. Its table has the writes up to a seq,
// which is zero if that is unknown.
func NewReceiver(limits Limits, lastID uint64, seq table.Seq) Receiver {
	return Receiver{limits: limits, since: seq, request: Request{ID: lastID}}
}

// Ask returns the request to send, which is valid until the next call. Until Take has had the
// reply, it is the same request. Replies are late when the receiver's node is busy, so asking again must cost it nothing.
func (r *Receiver) Ask(own *table.Table, source Summary) Request {
	if len(r.request.Questions) == 0 {
		r.request.ID++
		r.chooseQuestions(own, source)
		r.request.Since = r.since
	}
	return r.request
}

func (r *Receiver) chooseQuestions(own *table.Table, source Summary) {
	r.plan(Summarize(own), source)
	// Copying a bucket may delete every key that the receiver has in it, so those count as work too.
	// The source stops when its reply is full; asking for more makes up for buckets that are equal.
	work, hashed := 0, 0
	for len(r.request.Questions) < r.limits.Keys && work < 2*r.limits.Keys && hashed+2*r.limits.Keys < r.limits.hashedKeys() {
		bucket, ok := r.nextBucket()
		if !ok {
			return
		}
		question := Question{Bucket: bucket}
		ownKeys := own.LenOf(bucket)
		sourceKeys := source.Keys >> bucket.Depth
		isLeaf := bucket.Depth >= r.leafDepth && ownKeys <= r.limits.Keys
		fitsInReply := 2*sourceKeys <= r.limits.Keys && 2*(source.Size()>>bucket.Depth) <= r.limits.Bytes
		allMissing := ownKeys == 0 && fitsInReply
		if isLeaf || allMissing || bucket.Depth == table.FinestDepth {
			question.Copy = true
			work += max(ownKeys, sourceKeys)
		}
		// Copying by versions is cheaper than finding out whether that is needed.
		if toHash := own.WorkOf(bucket); toHash == 0 || r.since == 0 || !question.Copy {
			question.Digest, hashed = own.DigestOf(bucket), hashed+toHash
		}
		r.request.Questions = append(r.request.Questions, question)
	}
}

// plan suits the depths to the larger of the two tables, and starts a pass if none is under way.
func (r *Receiver) plan(own, source Summary) {
	keys := max(own.Keys, source.Keys)
	bytes := max(own.Size(), source.Size())

	passIsOver := r.begun == r.depth.Buckets() && len(r.pending) == 0
	// A small table is hashed in no time, and a wrong guess would cost it a second round trip.
	if passIsOver || keys <= r.limits.Keys/4 {
		r.since = 0
	}

	// A leaf has 8 to 16 keys, or fewer if they are large.
	leafKeys := min(16, max(2, r.limits.Keys/8))
	leafBytes := max(1, r.limits.Bytes/16)
	r.leafDepth = min(max(depthFor(keys, leafKeys), depthFor(bytes, leafBytes)), depthFor(keys, 1))

	// No question covers more than a few steps' worth of keys, which is a whole page, so none takes long to work out.
	// A small table is asked about leaf by leaf at once, and is repaired in one round trip.
	depth := depthFor(keys, quickSteps*r.limits.Keys)
	if r.since != 0 {
		r.leafDepth = depthFor(keys, r.limits.Keys) // Only what is new is copied, so a leaf can be large.
	}
	outgrown := depth > r.depth+1
	if depth <= 1 {
		depth = max(depth, min(r.leafDepth, depthFor(r.limits.Keys, 8)))
	}
	if r.begun == 0 || passIsOver || outgrown {
		r.depth = depth
		r.begun = 0
	}
}

// depthFor returns the coarsest depth at which the average bucket has less than its share of a total.
func depthFor(total, share int) table.Depth {
	return min(table.Depth(bits.Len(uint(total/share))), table.FinestDepth)
}

func (r *Receiver) nextBucket() (table.Bucket, bool) {
	if last := len(r.pending) - 1; last >= 0 {
		bucket := r.pending[last]
		r.pending = r.pending[:last]
		return bucket, true
	}
	if r.begun == r.depth.Buckets() {
		return table.Bucket{}, false
	}
	// Reversing the bits spreads the buckets copied so far evenly over the hashes. A table counts
	// on that: filled from one end, it would have all its keys in a few huge pages.
	index := bits.Reverse64(uint64(r.begun)) >> (64 - r.depth)
	r.begun++
	return table.Bucket{Depth: r.depth, Index: int(index)}, true
}

// Awaits reports whether a reply answers the outstanding request.
func (r *Receiver) Awaits(reply *Reply) bool {
	return reply.ID == r.request.ID && 0 < reply.Answered && reply.Answered <= len(r.request.Questions)
}

// Take takes in a reply that it Awaits. It returns the changes that the caller must make to the
// receiving table, which alias the reply.
func (r *Receiver) Take(own *table.Table, reply *Reply) []table.Entry {
	keys, _ := reply.Size()
	changes := make([]table.Entry, 0, keys)
	questions := r.request.Questions
	r.request.Questions = questions[:0]
	for _, unanswered := range questions[reply.Answered:] {
		r.pending = append(r.pending, unanswered.Bucket)
	}
	for _, difference := range reply.Differences {
		bucket := questions[difference.Question].Bucket
		if difference.Copied {
			changes = appendChanges(changes, own, bucket, difference.Entries, difference.Kept)
		} else {
			r.split(bucket)
		}
	}
	return changes
}

func (r *Receiver) split(bucket table.Bucket) {
	if bucket.Depth == table.FinestDepth {
		return
	}
	finer := min(bucket.Depth+splitBits, max(r.leafDepth, bucket.Depth+1))
	extraBits := finer - bucket.Depth
	for i := range extraBits.Buckets() {
		r.pending = append(r.pending, table.Bucket{Depth: finer, Index: bucket.Index<<extraBits + i})
	}
}

// appendChanges appends what would make one bucket of a table hold the given entries, and otherwise only keys with the kept tags.
func appendChanges(changes []table.Entry, own *table.Table, bucket table.Bucket, entries []table.Entry, kept []table.Tag) []table.Entry {
	shared := 0
	for _, e := range entries {
		old, found := own.Get(e.Key)
		if found {
			shared++
		}
		if !old.Equal(e) {
			changes = append(changes, e)
		}
	}
	if shared == own.LenOf(bucket) {
		return changes
	}
	wanted := make(map[string]bool, len(entries))
	for _, e := range entries {
		wanted[string(e.Key)] = true
	}
	for old := range bucket.Without(own, kept) {
		if !wanted[string(old.Key)] {
			changes = append(changes, table.Entry{Key: old.Key})
		}
	}
	return changes
}

// SkipNumber makes the next request look to the source like the first of a new repair. No reply may be outstanding.
func (r *Receiver) SkipNumber() { r.request.ID++ }
