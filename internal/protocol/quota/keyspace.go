// Package quota bounds what each user of a shared cluster takes.
//
// A user's memory is that of the keys under its prefixes. Each table has a [Tally] of it, which follows from the entries alone, so
// nothing is stored, and no election, repair or restart can lose any. The root's leader adds up the nodes' figures in a [Poll].
// A leader judges a write by its user's [Account]: the last sum, and what its own node has seen since.
package quota

import (
	"maps"
	"slices"
	"sync/atomic"
)

// An owner is the number of a user that has prefixes, from 1. The keys that are under nobody's belong to theRest.
type owner int32

const theRest owner = 0

// Keyspace says whose each key is, and sums up a node's tallies. A key counts for every user that has a prefix of it.
type Keyspace struct {
	// prefixesOf has those of each owner.
	prefixesOf [][]string
	// sorted has all of them, so each comes after those that it starts with.
	sorted []prefix
	sums   []sum
	// joined counts the tallies that are in the sums, and led those that are Leading.
	joined, led atomic.Int32
	// unfinished counts those of them all that have yet to reach the end of their tables.
	unfinished atomic.Int32
}

type prefix struct {
	text string
	// within is the index of the longest other prefix that it starts with, or -1.
	within int
	// owners includes the owners of that one.
	owners []owner
}

func newKeyspace(prefixesOf [][]string) *Keyspace {
	k := &Keyspace{prefixesOf: prefixesOf, sums: make([]sum, len(prefixesOf))}
	byText := map[string][]owner{}
	for i, prefixes := range prefixesOf {
		for _, text := range prefixes {
			byText[text] = append(byText[text], owner(i))
		}
	}
	for _, text := range slices.Sorted(maps.Keys(byText)) {
		p := prefix{text, k.longestPrefix([]byte(text)), byText[text]}
		if p.within >= 0 {
			p.owners = append(p.owners, k.sorted[p.within].owners...)
		}
		slices.Sort(p.owners)
		p.owners = slices.Compact(p.owners)
		k.sorted = append(k.sorted, p)
	}
	return k
}

// longestPrefix returns the index of the longest that a key starts with, or -1. That is the last which does not sort after
// the key, or else one that this is within.
func (k *Keyspace) longestPrefix(key []byte) int {
	low, high := 0, len(k.sorted)
	for low < high {
		if middle := (low + high) / 2; k.sorted[middle].text <= string(key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for i := low - 1; i >= 0; i = k.sorted[i].within {
		if text := k.sorted[i].text; len(key) >= len(text) && string(key[:len(text)]) == text {
			return i
		}
	}
	return -1
}

var onlyTheRest = []owner{theRest}

func (k *Keyspace) ownersOf(key []byte) []owner {
	if i := k.longestPrefix(key); i >= 0 {
		return k.sorted[i].owners
	}
	return onlyTheRest
}

// Counting reports whether some table's keys have not all been counted yet.
func (k *Keyspace) Counting() bool { return k.unfinished.Load() > 0 }

// Use is the memory of some keys, in the units of a node's limit.
type Use struct {
	// Timed is that of the keys with timers, which go away by themselves, and Lasting that of the others.
	Timed, Lasting int64
}

func (u Use) all() int64 { return u.Timed + u.Lasting }

func (u Use) negated() Use { return Use{-u.Timed, -u.Lasting} }

// sum is one owner's Use on a node. Any lane changes it.
type sum struct {
	followed, led atomicUse
	// found is the part of those that no write has brought here: it came with a whole table, or was there before it was counted.
	found atomic.Int64
	_     [3]int64 // Each has a cache line of its own.
}

type atomicUse struct{ timed, lasting atomic.Int64 }

func (s *sum) add(role Role, u Use) {
	to := &s.followed
	if role == Leading {
		to = &s.led
	}
	if u.Timed != 0 {
		to.timed.Add(u.Timed)
	}
	if u.Lasting != 0 {
		to.lasting.Add(u.Lasting)
	}
}

func (u *atomicUse) load() Use { return Use{u.timed.Load(), u.lasting.Load()} }

func (s *sum) held() Use {
	followed, led := s.followed.load(), s.led.load()
	return Use{followed.Timed + led.Timed, followed.Lasting + led.Lasting}
}

// grown returns how much the writes that this node has seen have added, less what they have freed.
func (s *sum) grown() int64 { return s.held().all() - s.found.Load() }
