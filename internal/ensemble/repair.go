package ensemble

import (
	"bytes"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// Repair makes one peer's keys equal to another's, at the cost of what differs. The receiver
// sends the digests of its buckets; the source answers with some of those that differ, and
// the digest of its whole state. The receiver is done when its own digest would equal that.
//
// The source remembers nothing, and may go on writing between parts. Parts may be lost,
// repeated or mixed up: a wrong bucket just differs again next time. The same exchange
// serves a follower being sealed (Pull, Seal) and a candidate taking a state (Fetch, State).

const (
	partBytes = 256 << 10
	// maxPartBytes is how far parts grow when the source changes faster than it is copied.
	maxPartBytes = 16 << 20
	// pullBytes is what a pull costs the throttle at the least.
	pullBytes = 4 << 10
	// depthSlack is how much coarser than its source a repair may be before it starts again. So a
	// part holds at most maxPartBytes and one bucket of kv.MaxBucketBytes << depthSlack.
	depthSlack kv.Depth = 2
)

type repair struct {
	source quorum.NodeID
	ask    Kind // Pull or Fetch
	epoch  quorum.Epoch
	want   Part   // the source's last description, without buckets
	serial uint64 // of the seal that it came in

	// staged holds the buckets received so far, because a marked peer's keys may only change
	// in one step, together with its mark. An unmarked peer has nothing to protect: it
	// writes them straight to disk, and so resumes even after a restart.
	staged map[int]stagedBucket

	limit   int
	askedAt mono.Time // zero unless an answer is outstanding
	charged int       // to the throttle, for the part that is awaited
	heardAt mono.Time
}

type stagedBucket struct {
	entries []kv.Entry
	digest  kv.Digest
}

// describe returns a Part with no buckets.
func (p *Peer) describe() Part {
	return Part{Digest: p.Keys.Digest(), Depth: p.Keys.Depth(), Bytes: p.Keys.Bytes()}
}

// partFor returns the buckets that differ from a receiver's, as many as it asked for.
func (p *Peer) partFor(have *Have) Part {
	part := p.describe()
	if have.Depth > part.Depth {
		return part
	}
	part.Answer, part.Depth = true, have.Depth
	room := have.Limit
	for i, digest := range p.Keys.Digests(have.Depth) {
		switch {
		case digest == have.Digests[i]:
		case room <= 0:
			part.Left++
		default:
			entries := slices.SortedFunc(p.Keys.Bucket(have.Depth, i), byKey)
			if finer := have.Depth + depthSlack + 1; finer <= kv.MaxDepth && sizeOf(entries) > kv.MaxBucketBytes {
				// The bucket might not fit in a message, so make the receiver start again.
				p.Keys.Deepen(finer)
				return p.describe()
			}
			part.Buckets = append(part.Buckets, Bucket{i, entries})
			room -= sizeOf(entries)
		}
	}
	return part
}

func byKey(a, b kv.Entry) int { return bytes.Compare(a.Key, b.Key) }

// catchUp takes in a Seal or a State, and reports whether this peer's keys now equal the state
// that it describes. If so the caller must set the mark; if not, the rest has been asked for.
func (p *Peer) catchUp(source quorum.NodeID, m *Message) bool {
	part := &m.Part
	if part.Digest == p.Keys.Digest() {
		p.repair = nil
		return true
	}
	r := p.repairFrom(source, m)
	if part.Answer && part.Depth == r.want.Depth {
		p.stage(part)
	}
	var digest kv.Digest
	for _, d := range p.stagedDigests() {
		digest += d
	}
	if digest != part.Digest {
		p.tickRepair()
		return false
	}
	for _, i := range slices.Sorted(maps.Keys(r.staged)) {
		p.replace(r.want.Depth, i, r.staged[i].entries)
	}
	p.repair = nil
	return true
}

// repairFrom points the repair at a source. What was staged from another is still a head start.
func (p *Peer) repairFrom(source quorum.NodeID, m *Message) *repair {
	r := p.repair
	// A repair keeps its depth while the source grows a little, so as not to start again.
	if r == nil || r.want.Depth > m.Part.Depth || r.want.Depth+depthSlack < m.Part.Depth {
		r = &repair{staged: map[int]stagedBucket{}, limit: partBytes, want: Part{Depth: m.Part.Depth}}
		p.repair = r
	}
	// Every seal is answered, in case the last pull or its part was lost. The leader can tell.
	if r.epoch != m.Epoch || m.Part.Answer || m.Kind == Seal {
		r.askedAt = 0
	}
	r.source, r.epoch, r.serial, r.ask, r.heardAt = source, m.Epoch, m.Serial, Pull, p.env.Now
	if m.Kind == State {
		r.ask = Fetch
	}
	r.want.Bytes, r.want.Urgent = m.Part.Bytes, m.Part.Urgent || r.ask == Fetch
	return r
}

func (p *Peer) stage(part *Part) {
	r := p.repair
	received := 0
	for _, b := range part.Buckets {
		misplaced := func(e kv.Entry) bool { return p.Keys.Hasher().Bucket(part.Depth, e.Key) != b.Index }
		if slices.ContainsFunc(b.Entries, misplaced) {
			continue // Only a damaged message has such a bucket.
		}
		received += sizeOf(b.Entries)
		if p.Mark.IsZero() {
			p.replace(part.Depth, b.Index, b.Entries)
			continue
		}
		staged := stagedBucket{entries: b.Entries}
		for i, e := range b.Entries {
			staged.entries[i].Key, staged.entries[i].Value = bytes.Clone(e.Key), bytes.Clone(e.Value)
			staged.digest += p.Keys.Hasher().Digest(e)
		}
		r.staged[b.Index] = staged
	}
	p.env.Repairs.charge(max(received, pullBytes) - r.charged)
	p.env.RepairedBytes += uint64(received)
	if r.want.Left > 0 && part.Left+len(part.Buckets)/2 > r.want.Left {
		r.limit = min(2*r.limit, maxPartBytes)
	}
	r.charged, r.want.Left = 0, part.Left
}

// stagedDigests returns the digests that this peer would have with the staged buckets.
func (p *Peer) stagedDigests() []kv.Digest {
	r := p.repair
	p.Keys.Deepen(r.want.Depth)
	digests := p.Keys.Digests(r.want.Depth)
	for i, b := range r.staged {
		digests[i] = b.digest
	}
	return digests
}

// replace makes one bucket hold exactly the given entries, saving only those that differ.
func (p *Peer) replace(depth kv.Depth, index int, entries []kv.Entry) {
	p.Keys.Deepen(depth)
	hasher := p.Keys.Hasher()
	for _, old := range slices.Collect(p.Keys.Bucket(depth, index)) {
		if _, kept := slices.BinarySearchFunc(entries, old, byKey); !kept {
			p.change(kv.Entry{Key: old.Key})
		}
	}
	for _, e := range entries {
		if old, ok := p.Keys.Get(e.Key); !ok || hasher.Digest(old) != hasher.Digest(e) {
			p.change(e)
		}
	}
}

// tickRepair asks for the next part, when the last has come or is overdue and the throttle allows.
func (p *Peer) tickRepair() mono.Time {
	r, env := p.repair, p.env
	if r == nil {
		return mono.Never
	}
	if forget := r.heardAt.Add(8 * env.stall()); env.Now >= forget {
		p.repair = nil
		return mono.Never
	} else if r.epoch != p.Promised || !env.neighbour(r.source).Up {
		return forget
	}
	if overdue := r.askedAt.Add(env.Leases.Period()); r.askedAt != 0 && env.Now < overdue {
		return overdue
	}
	if !r.want.Urgent && r.charged == 0 {
		cost := max(min(r.want.Bytes, r.limit), pullBytes)
		if !env.Repairs.take(env.Now, cost) {
			return env.Now
		}
		r.charged = cost
	}
	r.askedAt = env.Now
	p.send(r.source, &Message{Kind: r.ask, Epoch: r.epoch, Serial: r.serial, Have: Have{r.want.Depth, p.stagedDigests(), r.limit}})
	return r.askedAt.Add(env.Leases.Period())
}
