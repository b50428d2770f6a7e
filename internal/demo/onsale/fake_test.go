package onsale

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
)

// flaw is a way in which a fake store breaks its promises, now and then.
type flaw int

const (
	flawless flaw = iota
	sellsTwice
	readsStale
	losesSales
	tearsGroups
	expiresEarly
	expiresApart
	keepsTimers
	appliesAfterTimeout
	revertsAfterTimeout
	appliesRefused
	refusesFree
	reusesVersions
	corruptsValues
	failsAudit
	oversells
	leaks
	refusesTakes
	losesClaims
	tearsBaskets
)

type fakeEntry struct {
	client.Item
	expiry time.Time
}

// fakeStore is a map behind a lock. Unless quiet, it delays and reorders requests and replies, and
// lets some fail or time out, with and without effect, as a correct store may.
type fakeStore struct {
	flaw  flaw
	quiet bool

	mu       sync.Mutex
	entries  map[string]fakeEntry
	previous map[string]fakeEntry
	version  client.Version
	pool     fakePool
}

func newFakeStore(f flaw) *fakeStore {
	return &fakeStore{flaw: f, entries: map[string]fakeEntry{}, previous: map[string]fakeEntry{}}
}

func (s *fakeStore) Close() error      { return nil }
func (s *fakeStore) slips(f flaw) bool { return s.flaw == f && rand.IntN(4) == 0 }

func (s *fakeStore) Start(ops []*Op) {
	for _, op := range ops {
		go func() {
			s.delay()
			s.mu.Lock()
			outcome := s.run(op)
			s.mu.Unlock()
			if s.delay(); outcome > Refused {
				op.Finish(outcome, errors.New("injected"))
			} else {
				op.Finish(outcome, nil)
			}
		}()
	}
}

func (s *fakeStore) delay() {
	if !s.quiet && rand.IntN(20) == 0 {
		time.Sleep(rand.N(150 * time.Millisecond))
	}
}

func (s *fakeStore) later(d time.Duration, change func()) {
	time.AfterFunc(d, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		change()
	})
}

func (s *fakeStore) run(op *Op) Outcome {
	luck := rand.IntN(25)
	if s.quiet {
		luck = -1
	}
	switch {
	case luck == 0 || s.flaw == failsAudit && len(op.Keys) == rowSeats:
		return NotApplied
	case len(op.Command) > 0 && luck == 1:
		return Unknown
	case len(op.Command) > 0:
		if op.Reply = s.command(op); luck == 2 {
			return Unknown
		}
		return Done
	case op.Kind == Read:
		s.read(op)
		return Done
	}
	keys, value := append([]string(nil), op.Keys...), append([]byte(nil), op.Value...)
	late := &Op{Kind: op.Kind, Keys: keys, Value: value, Expect: op.Expect, TTL: op.TTL}
	switch luck {
	case 1:
		if s.flaw == appliesAfterTimeout {
			s.later(50*time.Millisecond, func() { s.write(late) })
		}
		return Unknown
	case 2:
		if s.write(late) == Done && s.flaw == revertsAfterTimeout && op.Kind == Hold {
			s.later(50*time.Millisecond, func() { s.remove(keys) })
		}
		return Unknown
	case 3:
		s.later(rand.N(200*time.Millisecond), func() { s.write(late) })
		return Unsettled
	}
	outcome := s.write(late)
	if op.Version = late.Version; outcome == Done && op.Kind == Hold && s.slips(appliesRefused) {
		return Refused
	}
	return outcome
}

func (s *fakeStore) get(key string, now time.Time) fakeEntry {
	if e := s.entries[key]; !e.expiry.IsZero() && now.After(e.expiry) {
		delete(s.entries, key)
	}
	return s.entries[key]
}

func (s *fakeStore) read(op *Op) {
	op.Found = op.Found[:0]
	now := time.Now()
	stale := s.slips(readsStale)
	for _, key := range op.Keys {
		e := s.get(key, now)
		if old := s.previous[key]; stale && old.Version != 0 {
			e = old
		}
		if e.Version != 0 && s.slips(corruptsValues) {
			e.Value = append(e.Value[:len(e.Value)-1:len(e.Value)-1], 0)
		}
		op.Found = append(op.Found, e.Item)
	}
}

func (s *fakeStore) remove(keys []string) {
	for _, key := range keys {
		delete(s.entries, key)
	}
}

func (s *fakeStore) write(op *Op) Outcome {
	now := time.Now()
	blind := op.Kind == Hold && s.slips(sellsTwice)
	for _, key := range op.Keys {
		if uint64(s.get(key, now).Version) != op.Expect && !blind || op.Kind == Hold && s.slips(refusesFree) {
			return Refused
		}
	}
	if s.version++; s.slips(reusesVersions) {
		s.version = 1
	}
	op.Version = uint64(s.version)
	if op.Kind == Hold && s.slips(expiresEarly) {
		op.TTL = op.TTL * 2 / 3
	}
	if op.Kind == Confirm && s.slips(losesSales) {
		s.later(20*time.Millisecond, func() { s.remove(op.Keys) })
	}
	// Holds may run a little late, as Tutti's do across a change of leader.
	late := rand.N(op.TTL/10 + 1)
	for i, key := range op.Keys {
		if s.slips(expiresApart) {
			late += op.TTL
		}
		e := fakeEntry{Item: client.Item{Value: op.Value, Version: s.version}}
		if op.Kind == Hold {
			e.expiry = now.Add(op.TTL + late)
		} else if s.slips(keepsTimers) {
			e.expiry = s.entries[key].expiry
		}
		if i > 0 && op.Kind == Confirm && s.slips(tearsGroups) {
			continue
		}
		if s.previous[key], s.entries[key] = s.entries[key], e; op.Kind == Release {
			delete(s.entries, key)
		}
	}
	return Done
}
