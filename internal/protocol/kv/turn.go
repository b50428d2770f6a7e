package kv

import "github.com/brightgate/tutti/internal/protocol/elapsed"

// Turns is one request's view of who is next at the keys that requests across slots wait for. Those ask again and again,
// so without turns a key would go to whoever happened to ask first, and a request for several busy keys would starve.
//
// A key has one turn, which the oldest who asks gets. It keeps only younger requests from marking the key. Like the
// Lulls in which it is kept, it is only in a leader's memory, and no promise but progress rests on it.
type Turns struct {
	*Txn
	// Request is the same in all its attempts, and Age is how long ago the first began.
	Request uint64
	Age     elapsed.Time
}

type turn struct {
	request      uint64
	began, until elapsed.Time
	writes       bool
	// yields is set if the key takes no marks at all during its lull.
	yields bool
}

// AskBetweenTurns is for a plain write that has met a mark, and will come again. If requests are taking turns at its key,
// that would hardly ever be free, so it gets a lull.
func (l *Lulls) AskBetweenTurns(key []byte, now elapsed.Time) {
	if t := l.turns[string(key)]; now < t.until {
		t.yields = true
		l.turns[string(key)] = t
		l.ask(key, now, longLull)
	}
}

// rival returns a key's turn, and whether an older request has it.
func (ts Turns) rival(key []byte) (turn, bool) {
	if ts.basis.Lulls == nil {
		return turn{}, false
	}
	t, now := ts.basis.Lulls.turns[string(key)], ts.basis.Now.Elapsed
	return t, now < t.until && t.request != ts.Request && t.began <= now-ts.Age
}

// GiveWay blocks the transaction if its use of a key would be in the way of an older request, or of a plain write.
func (ts Turns) GiveWay(key []byte, writes bool) {
	if t, found := ts.rival(key); found && (writes || t.writes) || t.yields && ts.basis.Lulls.closes(key, ts.basis.Now.Elapsed) {
		ts.block(key, noLull)
	}
}

// Claim makes the request next at a key for some time, unless an older one is. It reports whether it has.
func (ts Turns) Claim(key []byte, writes bool, lasts elapsed.Time) bool {
	l, now := ts.basis.Lulls, ts.basis.Now.Elapsed
	last, found := ts.rival(key)
	if found || l == nil {
		return false
	}
	if l.turns == nil || len(l.turns) >= mostLulls {
		l.turns = map[string]turn{}
	}
	l.turns[string(key)], l.turnsUntil = turn{ts.Request, now - ts.Age, now + lasts, writes, last.yields}, max(l.turnsUntil, now+lasts)
	return true
}

// ClaimPart is Claim for each key of a part that is about to be released.
func (ts Turns) ClaimPart(id []byte, lasts elapsed.Time) {
	if part, exists := ts.load(hiddenName(partForm, id)); exists {
		for _, key := range keysOfPart(part) {
			marked, _ := ts.load(key)
			ts.Claim(key, readMark(marked).isWritten(), lasts)
		}
	}
}

// Leave ends the request's turn at a key, if it has that.
func (ts Turns) Leave(key []byte) {
	if l := ts.basis.Lulls; l != nil && l.turns[string(key)].request == ts.Request {
		delete(l.turns, string(key))
	}
}
