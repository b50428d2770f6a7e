package room

// Purpose is one of a node's three budgets for what is not a client's key. None can use up another, so a flood
// of refused requests fills no cluster, and stops neither a confirm nor a command that saves no reply.
type Purpose int

const (
	Replies Purpose = iota
	// Reserve is for the replies of confirms and releases that find no room among the others. It is the larger, since
	// each hold may be followed by one. They count as keys too, and so use the room that their requests have freed.
	// The end of a hold may therefore overdraw it.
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
	if b.Used[Replies] > b.Limit(Replies)/4 {
		return b.fillOf(b.Used[Replies])
	}
	return 0
}

func (b *Budget) fillOf(bytes int64) Fill { return Fill(min(bytes/(b.Limit(Replies)/256+1), 256)) }
