package kv

import (
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// Lulls is the keys that take no new guards or undecided takes for the moment, because a request is waiting for all of
// those to be gone. It is only in a leader's memory, and no promise but progress rests on it. It may be nil.
type Lulls struct {
	byKey map[string]lull
	// still has the keys that take no writes at all, for the sake of a read across slots.
	still map[string]lull
	// restsUntil is when the last of those has had its rest.
	restsUntil elapsed.Time
	// turns belongs to Turns. None of them lasts beyond turnsUntil.
	turns      map[string]turn
	turnsUntil elapsed.Time
}

type lull struct{ began, until elapsed.Time }

// A lullLength is how long a lull goes on after somebody last asked for it, in microseconds.
type lullLength elapsed.Time

const (
	noLull lullLength = 0
	// shortLull is for requests that come in crowds, or that nothing would tell apart when they get through.
	shortLull lullLength = 5_000
	// longLull outlasts the pause between a client's tries. It is cut short once a request has got through.
	longLull lullLength = 50_000

	// lullTail lets others who were waiting through as well.
	lullTail elapsed.Time = 1_000
	// After a lull a key stays open for restFactor times as long, up to longestRest, so that guards and takes get their turn.
	restFactor               = 3
	longestRest elapsed.Time = 100_000

	mostLulls = 1024
)

func (l *Lulls) ask(key []byte, now elapsed.Time, length lullLength) {
	if l == nil {
		return
	}
	if l.byKey == nil || len(l.byKey) >= mostLulls {
		l.byKey = map[string]lull{}
	}
	last := l.byKey[string(key)]
	switch until := now + elapsed.Time(length); {
	case now < last.until:
		l.byKey[string(key)] = lull{last.began, max(last.until, until)}
	case now >= min(last.rested(), last.until+longestRest):
		l.byKey[string(key)] = lull{now, until}
	}
}

func (l *Lulls) closes(key []byte, now elapsed.Time) bool {
	return l != nil && now < l.byKey[string(key)].until
}

// served is told that a request has had a key to itself.
func (l *Lulls) served(key []byte, now elapsed.Time) {
	if l.closes(key, now+lullTail) {
		l.byKey[string(key)] = lull{l.byKey[string(key)].began, now + lullTail}
	}
}

// A key stays still for stillLength after the last who has asked, and for at most longestStillness.
const stillLength, longestStillness elapsed.Time = 10_000, 30_000

// AskForStillness has writes of a key wait for a few milliseconds, unless they have lately had to. It is for a read
// across slots that may not guard its keys, and would otherwise never find them all unchanged.
func (tx *Txn) AskForStillness(key []byte) {
	l, now := tx.basis.Lulls, tx.basis.Now.Elapsed
	if l == nil {
		tx.block(key, noLull) // The leader has them when it comes again.
		return
	}
	if l.still == nil || now >= l.restsUntil {
		l.still = map[string]lull{}
	}
	s, known := l.still[string(key)]
	switch {
	case !known && len(l.still) >= mostLulls:
		return
	case now >= s.rested():
		s.began = now
	case now >= s.until:
		return
	}
	s.until = min(now+stillLength, s.began+longestStillness)
	l.still[string(key)], l.restsUntil = s, max(l.restsUntil, s.rested())
}

func (l lull) rested() elapsed.Time { return l.until + restFactor*(l.until-l.began) }

// AreOver reports whether the lulls may be forgotten, once no key is marked.
func (l *Lulls) AreOver(now elapsed.Time) bool { return now >= max(l.restsUntil, l.turnsUntil) }

func (l *Lulls) keepsStill(key []byte, now elapsed.Time) bool {
	return l != nil && now < l.restsUntil && now < l.still[string(key)].until
}
