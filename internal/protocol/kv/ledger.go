package kv

import (
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A ledger says how much of a pool is held until when. Nothing is written when a claim ends, so the pool must be able
// to tell from the horizon alone how much is still held, however many claims there are.
//
// It is a B+-tree by time, whose nodes are hidden entries that carry the sums of their children. So the sum after any
// time is on one path. A node has the timer of its last claim, and the ordinary sweep deletes it. The latest few
// changes are in the pool's own entry, so most takes, confirms and releases write no node, and a small pool has none.
type ledger struct {
	tx   *Txn
	pool []byte
	// Whatever is due by present has ended, and counts for nothing even if it is still stored.
	present elapsed.Time

	// sum is that of all the claims that have not ended. None of them is due before next.
	sum  int64
	next elapsed.Time
	// root is zero if there is no tree. Its leaves are height levels below it, and nodes is the last number given to a node.
	root   span
	height int
	nodes  uint64
	// recent is encoded like a leaf, and has what is yet to be added to the tree. A sum there is negative if claims
	// of the tree have gone, but never for the tree's last.
	recent []byte
}

// A span is the claims that are due at one time or, if it has a node, all those in that node, of which the last is due then.
// Its sum may include claims that have ended.
type span struct {
	due  elapsed.Time
	sum  int64
	node uint64
}

const (
	nodeSpans, recentSpans = 32, 14
	neverDue               = elapsed.Time(math.MaxInt64)
)

func newLedger(tx *Txn, pool []byte) ledger {
	return ledger{tx: tx, pool: pool, present: Pools{tx}.Present(), next: neverDue}
}

func (l *ledger) append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(b, l.sum), l.next)
	b = codec.AppendUint(codec.AppendInt(codec.AppendInt(b, l.root.due), l.root.sum), l.root.node)
	return append(codec.AppendUint(codec.AppendUint(b, l.height), l.nodes), l.recent...)
}

// read decodes a ledger, and takes off the claims that have ended since it was written.
func (l *ledger) read(r *codec.Reader) {
	l.sum, l.next = r.Int(), elapsed.Time(r.Int())
	l.root = span{elapsed.Time(r.Int()), r.Int(), r.Uint()}
	l.height, l.nodes, l.recent = int(r.Uint()), r.Uint(), r.Rest()
	tx := l.tx
	// Like a key's absence, this must not be shown before a horizon that says so is committed.
	if reached := tx.basis.Horizon.Reach().Elapsed; l.next <= reached {
		tx.depends = max(tx.depends, tx.basis.Horizon.Seq)
		l.sumAfter(reached)
	}
	if l.next <= l.present {
		tx.advance()
		l.present = Pools{tx}.Present()
		l.sumAfter(l.present)
	}
	if l.root.due <= l.present {
		l.root, l.height = span{}, 0
	}
	tx.noteClaimDue(l.next)
}

// sumAfter sets sum and next from the claims that are due after a time.
func (l *ledger) sumAfter(t elapsed.Time) {
	l.sum, l.next = 0, neverDue
	var room [nodeSpans]span
	add := func(spans []span) {
		for _, s := range spans {
			l.sum, l.next = l.sum+s.sum, min(l.next, s.due)
		}
	}
	add(readSpans(room[:0], codec.NewReader(l.recent), t))
	for at, height := l.root, l.height; at.due > t; height-- {
		l.next = min(l.next, at.due) // A Draft finds the node empty if its own time is up.
		spans := l.readNode(room[:0], at.node, t)
		if height == 0 || len(spans) == 0 {
			add(spans)
			return
		}
		// Only the first child can have claims on both sides of the time.
		at = spans[0]
		add(spans[1:])
	}
}

// last returns when the last claim is due.
func (l *ledger) last() elapsed.Time {
	var room [nodeSpans]span
	due := l.root.due
	for _, s := range readSpans(room[:0], codec.NewReader(l.recent), l.present) {
		due = max(due, s.due)
	}
	return due
}

// add counts a claim that has not ended, or takes one off if the amount is negative.
func (l *ledger) add(due elapsed.Time, amount int64) {
	l.sum, l.next = l.sum+amount, min(l.next, due)
	l.tx.noteClaimDue(due)
	var room [recentSpans + 1]span
	spans := addToLeaf(readSpans(room[:0], codec.NewReader(l.recent), l.present), span{due: due, sum: amount})
	if mayLoseLast := amount < 0 && due == l.root.due; mayLoseLast || len(spans) > recentSpans {
		l.changeTree(spans)
		spans = nil
	}
	l.recent = appendSpans(nil, spans)
}

// addToLeaf adds an amount to the span of its time.
func addToLeaf(spans []span, amount span) []span {
	i := len(spans)
	for i > 0 && spans[i-1].due >= amount.due {
		i--
	}
	if i == len(spans) || spans[i].due != amount.due {
		return slices.Insert(spans, i, amount)
	}
	if spans[i].sum += amount.sum; spans[i].sum == 0 {
		return slices.Delete(spans, i, i+1)
	}
	return spans
}

// changeTree adds amounts, which are in the order of their times.
func (l *ledger) changeTree(amounts []span) {
	tops := l.changeNode(nil, l.root.node, l.height, amounts)
	for ; len(tops) > 1; l.height++ {
		tops = l.writeNode(nil, 0, tops)
	}
	if len(tops) == 0 {
		l.root, l.height = span{}, 0
	} else {
		l.root = tops[0]
	}
}

// changeNode adds amounts below a node, and appends the spans that take its place.
func (l *ledger) changeNode(into []span, node uint64, height int, amounts []span) []span {
	var room [2 * nodeSpans]span
	spans := l.readNode(room[:0], node, l.present)
	if height == 0 {
		for _, a := range amounts {
			spans = addToLeaf(spans, a)
		}
		return l.writeNode(into, node, spans)
	}
	changed := make([]span, 0, len(spans)+1)
	for i, child := range spans {
		n := 0
		for n < len(amounts) && (amounts[n].due <= child.due || i == len(spans)-1) {
			n++
		}
		if n == 0 {
			changed = append(changed, child)
		} else {
			changed, amounts = l.changeNode(changed, child.node, height-1, amounts[:n]), amounts[n:]
		}
	}
	return l.writeNode(into, node, changed)
}

// writeNode stores spans in a node, or in a new one if that is zero, and in more if they do not fit. It appends a span for each.
func (l *ledger) writeNode(into []span, node uint64, spans []span) []span {
	if len(spans) == 0 && node != 0 {
		l.tx.change(table.Entry{Key: l.nameOf(node)})
	}
	for pieces := (len(spans) + nodeSpans - 1) / nodeSpans; pieces > 0; pieces, node = pieces-1, 0 {
		if node == 0 {
			l.nodes++
			node = l.nodes
		}
		piece, all := spans[:len(spans)/pieces], span{node: node}
		value := appendSpans([]byte{byte(table.NodeForm)}, piece)
		for _, s := range piece {
			all.due, all.sum = s.due, all.sum+s.sum
		}
		l.tx.change(table.Entry{Key: l.nameOf(node), Value: value, Version: l.tx.basis.Next, Expiry: table.DueAt(all.due), Kind: table.Pooled})
		into, spans = append(into, all), spans[len(piece):]
	}
	return into
}

// nameOf has the pool's whole key, since a hash of it could be made to collide with that of somebody else's pool.
func (l *ledger) nameOf(node uint64) []byte {
	return codec.AppendFixed(table.HiddenName(table.NodeForm, l.pool), node)
}

// readNode appends a node's spans that are due after a time. A Draft may find the node missing, but is then thrown away.
func (l *ledger) readNode(into []span, node uint64, after elapsed.Time) []span {
	if node == 0 {
		return into
	}
	// Its own timer must not count, since the ledger's present may be behind the clock.
	e := l.tx.loadUntimed(l.nameOf(node))
	return readSpans(into, e.Fields(), after)
}

// appendSpans encodes spans that are in the order of their times.
func appendSpans(b []byte, spans []span) []byte {
	const firstBytes, usualBytes = 8, 6
	b = slices.Grow(b, firstBytes+usualBytes*len(spans))
	var before elapsed.Time
	for _, s := range spans {
		b, before = codec.AppendUint(codec.AppendInt(codec.AppendInt(b, s.due-before), s.sum), s.node), s.due
	}
	return b
}

// readSpans appends those that are due after a time.
func readSpans(into []span, r codec.Reader, after elapsed.Time) []span {
	for s := (span{}); r.More(); {
		if s = (span{s.due + elapsed.Time(r.Int()), r.Int(), r.Uint()}); s.due > after {
			into = append(into, s)
		}
	}
	return into
}
