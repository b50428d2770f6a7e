package room

import "sync/atomic"

// Purpose is one of the a node's three budgets for what is not a client's key. None can use up another, so a flood
// of refused requests fills no cluster, and stops neither a confirm nor a command that saves no reply.
type Purpose int

const (
	Replies Purpose = iota
	// Reserve is for the replies of confirms and releases that find no room among the others. It is the larger, since
	// each hold may be followed by one. They count as keys too, and so use the room that their requests have freed.
	Reserve
	Marks
	Purposes
)

// Use is how many bytes each budget has given out.
type Use [Purposes]int64

// Budget is how a node's stand. Room is what its keys may take.
type Budget struct {
	Used Use
	Room int64
}

// Limit returns the size of one budget.
func (b *Budget) Limit(p Purpose) int64 {
	// Room can be next to nothing, if another program fills the disk.
	const leastReserve, largestMarks = 256 << 10, 16 << 20
	return [...]int64{Replies: b.Room / 32 * 3, Reserve: max(b.Room/8, leastReserve), Marks: max(b.Room/32, largestMarks)}[p]
}

// Fill is how much of a budget is used, in parts of 256.
type Fill int

// Fill returns that of the budget for Replies, or zero while that is too little to matter to other nodes.
func (b *Budget) Fill() Fill {
	if used, limit := b.Used[Replies], b.Limit(Replies); used > limit/4 {
		return Fill(min(used/(limit/256+1), 256))
	}
	return 0
}

// Shares says how much of what has lately been taken from one budget each client, and each caller, has taken. A caller
// is a connection, or an address behind a gateway. Any goroutine may use it, and the sums need not be exact.
//
// Followers store the replies too, and leaders change, so what each client really holds is not known. It is taken to be its
// share of all that is used. A client may hold a few times what is still free: so alone it can have most of the
// budget, and yet there is always room for one that has less.
type Shares struct {
	total   atomic.Int64
	clients [1024]atomic.Int64
	callers [1024]atomic.Int64
}

// A client may hold heldPerFree times what is free. Many programs can be one client, so it may go twice as far for
// a caller that holds less than is free.
const heldPerFree = 4

// Take reports whether a client may add so many bytes, and counts them if so. Elsewhere is the Fill of the fullest
// other node that will store them.
func (s *Shares) Take(b *Budget, p Purpose, elsewhere Fill, client, caller uint32, bytes int64) bool {
	limit := b.Limit(p)
	used := max(b.Used[p], limit/256*int64(elsewhere))
	free := float64(limit - used - bytes)
	ofClient, ofCaller := &s.clients[client%uint32(len(s.clients))], &s.callers[(client+caller)%uint32(len(s.callers))]
	held := func(taken *atomic.Int64) float64 {
		return float64(used) * float64(taken.Load()) / float64(max(s.total.Load(), 1))
	}
	mayHold := heldPerFree * free
	if held(ofCaller) < free {
		mayHold *= 2
	}
	if held(ofClient) > mayHold {
		return false
	}
	ofClient.Add(bytes)
	ofCaller.Add(bytes)
	if total := s.total.Add(bytes); total > limit/2 && s.total.CompareAndSwap(total, total/2) {
		halve(s.clients[:])
		halve(s.callers[:])
	}
	return true
}

func halve(counts []atomic.Int64) {
	for i := range counts {
		counts[i].Add(-counts[i].Load() / 2)
	}
}
