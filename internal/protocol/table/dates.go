package table

import (
	"cmp"
	"math/bits"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// A request must take effect before its keys end, but its home can measure only a duration, and the time of day may jump.
// So the horizon stays before the date of a marked key until that duration has passed. By then the request has taken effect,
// or never will. Unless the time has jumped, that is when the date is due. The mark stores it, so every leader knows it.

// A markedDate is when a mark is due by the time of day, and its mark.decidedBy.
type markedDate struct {
	date      Wall
	decidedBy elapsed.Time
}

func (d markedDate) compare(other markedDate) int {
	return cmp.Or(cmp.Compare(d.date, other.date), cmp.Compare(d.decidedBy, other.decidedBy))
}

// priority is as good as random, and the same on every peer.
func (d markedDate) priority() uint64 {
	const oddAndRandom = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(d.date)*oddAndRandom+uint64(d.decidedBy), oddAndRandom)
	return (high ^ low) * oddAndRandom
}

// A dateTree counts markedDates. It is a treap: in order from left to right, and no node has a higher priority than its parent.
// Copies of a table share it, so a change copies one path, and leaves the old tree as it was. A nil one is empty.
type dateTree struct {
	markedDate
	count       int
	left, right *dateTree
	// latest is the highest decidedBy in the tree.
	latest elapsed.Time
}

// with returns a copy of the root that has other children.
func (t *dateTree) with(left, right *dateTree) *dateTree {
	root := &dateTree{t.markedDate, t.count, left, right, t.decidedBy}
	for _, child := range [...]*dateTree{left, right} {
		if child != nil {
			root.latest = max(root.latest, child.latest)
		}
	}
	return root
}

// add returns a tree that counts a date so many times more, or fewer.
func (t *dateTree) add(d markedDate, count int) *dateTree {
	if t == nil {
		return &dateTree{markedDate: d, count: count, latest: d.decidedBy}
	}
	switch order := d.compare(t.markedDate); {
	case order < 0:
		return t.between(t.left.add(d, count), t.right)
	case order > 0:
		return t.between(t.left, t.right.add(d, count))
	case t.count+count == 0:
		return join(t.left, t.right)
	}
	root := *t
	root.count += count
	return &root
}

// between is with for children that may have a higher priority.
func (t *dateTree) between(left, right *dateTree) *dateTree {
	switch {
	case left != nil && left.priority() > t.priority():
		return left.with(left.left, t.between(left.right, right))
	case right != nil && right.priority() > t.priority():
		return right.with(t.between(left, right.left), right.right)
	}
	return t.with(left, right)
}

// join returns one tree with the dates of two, of which the first has the earlier ones.
func join(a, b *dateTree) *dateTree {
	switch {
	case a == nil || b == nil:
		return cmp.Or(a, b)
	case a.priority() > b.priority():
		return a.with(a.left, join(a.right, b))
	}
	return b.with(join(a, b.left), b.right)
}

// EndsUpTo returns how far the marks let the horizon advance, which is to just before the first date that is still held.
func (t *Table) EndsUpTo(now Times) Times {
	holds := func(tree *dateTree) bool { return tree != nil && now.Elapsed <= tree.latest }
	for tree := t.undecided.dates; holds(tree); {
		switch {
		case holds(tree.left):
			tree = tree.left
		case now.Elapsed > tree.decidedBy:
			tree = tree.right
		default:
			now.Wall = min(now.Wall, tree.date-1)
			return now
		}
	}
	return now
}
