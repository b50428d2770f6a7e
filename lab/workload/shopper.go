package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

// A Market is the keys that some shoppers contend for. Each of its sections is a slot with a few seats, a few
// registers that are never deleted, a few notes that only blind writes set, standing room, and a limit that lasts as long as its claims. Baskets link
// them all, so no value and no claim is used twice: that lets history.Options.Wide check them without a search.
type Market struct {
	// Name begins every key but those of requests.
	Name string
	// Think is the longest pause between a shopper's requests, and Hold the longest timer.
	Think, Hold time.Duration
	// Room is the capacity of each section's standing room, and twice that of its limit. A claim is for one to four.
	Room int

	counter atomic.Int64
}

const (
	sections, sectionSeats = 4, 3
	// poolUses is after how many unique names the standing room is replaced. A take that stays in doubt blurs
	// what is known of its pool for good.
	poolUses = 4000
	// resendWithin is well within the default KEEP.
	resendWithin = 30 * time.Second
)

// Has reports whether a key is the market's.
func (m *Market) Has(key string) bool { return strings.HasPrefix(key, m.Name) }

// Key returns the key of something in a section.
func (m *Market) Key(section int, name string) string {
	return fmt.Sprintf("%s{%[1]s.%d}%s", m.Name, section, name)
}

// Every returns the key of every "seat", or every "register".
func (m *Market) Every(kind string) (keys []string) {
	for i := range sections * sectionSeats {
		keys = append(keys, m.Key(i%sections, fmt.Sprint(kind, i/sections)))
	}
	return keys
}

// Unique returns a name that has not been used.
func (m *Market) Unique(prefix string) string { return fmt.Sprint(prefix, m.counter.Add(1)) }

// RequestBeside returns a fresh key for a request, in the slot of another key.
func (m *Market) RequestBeside(key string) string {
	return key[strings.IndexByte(key, '{'):strings.IndexByte(key, '}')+1] + m.Unique("request")
}

// A Shopper sends the requests of one client of a market, one at a time. It does no I/O itself, so the simulator runs it too.
type Shopper struct {
	Market *Market
	Random *rand.Rand
	// Do sends a command, and records it. Sleep reports whether the shopper should go on.
	Do    func(Command) *history.Op
	Sleep func(time.Duration) bool
	// Spans is set if Do takes commands across slots.
	Spans bool

	// section is the only one of this visit, or negative if it may use all.
	section int
	// stocked has the pools that this shopper has made sure of.
	stocked map[string]bool
	// owned is what it may have bought, the oldest first.
	owned [][]history.Access
	// followed has its claims until it has seen them gone. Otherwise each would count as possibly live for seconds after its time.
	followed []string
	// kept is a request that was answered, to be sent again later.
	kept   Command
	keptAt time.Duration
}

func (s *Shopper) oneIn(n int) bool { return s.Random.IntN(n) == 0 }

func (s *Shopper) upTo(d time.Duration) time.Duration {
	return time.Duration(s.Random.Int64N(int64(d)))
}

func (s *Shopper) think() bool { return s.Sleep(s.upTo(s.Market.Think)) }

func (s *Shopper) ttl() time.Duration {
	return (time.Millisecond + s.upTo(s.Market.Hold)).Truncate(time.Millisecond)
}

// Shop makes visits until Sleep says to stop.
func (s *Shopper) Shop() {
	s.stocked = make(map[string]bool)
	visits := []func(){s.order, s.order, s.order, s.stand, s.shuffle, s.shuffle, s.browse, s.browse, s.meddle}
	for s.think() {
		if s.section = s.Random.IntN(sections); s.Spans && !s.oneIn(4) {
			s.section = -1
		}
		visits[s.Random.IntN(len(visits))]()
		s.refund()
		s.follow()
	}
}

func (s *Shopper) follow() {
	for range min(len(s.followed), 2) {
		key := s.followed[0]
		s.followed = s.followed[1:]
		if op := s.Do(Read(key)); !op.Answered() || op.Keys[0].Saw.Present {
			s.followed = append(s.followed, key)
		}
	}
}

func (s *Shopper) anySection() int {
	if s.section < 0 {
		return s.Random.IntN(sections)
	}
	return s.section
}

// some returns up to so many different seats, registers or notes.
func (s *Shopper) some(kind string, most int) (keys []string) {
	for range 1 + s.Random.IntN(most) {
		if key := s.Market.Key(s.anySection(), fmt.Sprint(kind, s.Random.IntN(sectionSeats))); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// insist sends a request that names itself until it is answered, and now and then once more. It may cancel it instead.
func (s *Shopper) insist(c Command) *history.Op {
	takes := slices.ContainsFunc(c.keys, func(a history.Access) bool { return a.Then == history.Claim })
	op := s.Do(c)
	began := op.Start
	isOpen := func() bool { return !op.Answered() && !op.Cancelled && !op.Barred && op.End-began < resendWithin }
	next := c
	if s.oneIn(3) {
		next = Cancel(c)
	}
	for isOpen() && (takes || !s.oneIn(8)) && s.think() {
		op = s.Do(next)
	}
	if op.Cancelled && s.oneIn(2) {
		s.Do(c)
	}
	if !op.Answered() || !s.oneIn(4) {
		return op
	}
	if s.kept.request != "" && op.End-s.keptAt < resendWithin {
		s.tamper(s.kept)
		s.Do([]Command{s.kept, Cancel(s.kept)}[s.Random.IntN(2)])
	}
	s.kept, s.keptAt = c, began
	return op
}

// tamper may try to change a saved reply.
func (s *Shopper) tamper(c Command) {
	attempts := [][]string{{"DEL", c.request}, {"SET", c.request, "x"}, {"PEXPIRE", c.request, "1"}, {"ONCE", c.request, "DEL", c.request + "x"}}
	if s.oneIn(2) {
		attempt := forbidden(c.keys[0].Key, attempts[s.Random.IntN(len(attempts))]...)
		attempt.route = c.request
		s.Do(attempt)
	}
}

func (s *Shopper) basket(keys ...history.Access) *history.Op {
	return s.insist(Basket(s.Market.RequestBeside(s.Market.Key(s.anySection(), "")), keys...))
}

// newClaim makes sure that the pool exists, unless the claim would make it.
func (s *Shopper) newClaim(ttl time.Duration) history.Access {
	m, section := s.Market, s.anySection()
	if s.section < 0 {
		section %= 2 // So that they run out.
	}
	from := history.Taking{Pool: m.Key(section, fmt.Sprint("standing", m.counter.Load()/poolUses))}
	if s.oneIn(3) {
		from = history.Taking{Pool: from.Pool + "limit", Of: int64(m.Room / 2)}
	} else if !s.stocked[from.Pool] {
		s.stocked[from.Pool] = s.Do(Stock(from.Pool, m.Room)).Answered()
	}
	return Claim(from, m.Key(section, m.Unique("claim")), 1+s.Random.IntN(4), ttl)
}

// order holds seats and standing room, and then confirms, extends, releases or abandons them.
func (s *Shopper) order() {
	var held []history.Access
	value, ttl := s.Market.Unique("hold"), s.ttl()
	for _, key := range s.some("seat", 3) {
		held = append(held, HoldFree(key, value, ttl))
	}
	for range s.Random.IntN(3) {
		held = slices.Insert(held, s.Random.IntN(len(held)+1), s.newClaim(ttl))
	}
	if s.basket(held...).Outcome != history.Done {
		return
	}
	for _, a := range held {
		if a.Then == history.Claim {
			s.followed = append(s.followed, a.Key)
		}
	}
	// Some wait until the hold is about to end.
	s.Sleep([]time.Duration{0, s.upTo(s.Market.Think), min(ttl-s.upTo(s.Market.Think), s.Market.Hold/4)}[s.Random.IntN(3)])
	if s.oneIn(4) {
		s.basket(change(held, history.Access{Then: history.Expire, TTL: s.ttl()})...)
	}
	switch choice := s.Random.IntN(8); {
	case choice < 5:
		sold := change(held, history.Access{Then: history.Set, Value: s.Market.Unique("sold")})
		outcome := s.basket(sold...).Outcome
		if outcome != history.Refused {
			s.owned = append(s.owned, sold)
		}
		if outcome == history.Done && s.think() {
			s.tryToUndo(sold)
		}
	case choice < 7:
		s.basket(change(held, history.Access{Then: history.Delete})...)
	}
}

// tryToUndo sends a blind write to a sale of its own, which nobody else refunds. Some sales are first written again.
func (s *Shopper) tryToUndo(sold []history.Access) {
	a := &sold[s.Random.IntN(len(sold))]
	if again := (history.Access{Key: a.Key, If: history.ValueIs, IfValue: a.Value, Then: history.Set, Value: s.Market.Unique("sold")}); a.Then == history.Set && s.oneIn(3) {
		if s.Do(set(again)).Outcome != history.NotApplied {
			s.owned = append(s.owned, []history.Access{again})
		}
	}
	remove, expire := history.Access{Key: a.Key, Then: history.Delete}, history.Access{Key: a.Key, Then: history.Expire, TTL: s.ttl()}
	request := s.Market.RequestBeside(s.Market.Key(s.anySection(), ""))
	withOthers := append(slices.DeleteFunc(s.some("seat", 2), func(key string) bool { return key == a.Key }), a.Key)
	attempts := []Command{
		deleteAll([]string{a.Key}), deleteAll(withOthers), single(expire, nil, "PEXPIRE", a.Key, milliseconds(expire.TTL)),
		Once(s.Market.RequestBeside(a.Key), deleteAll([]string{a.Key})), Basket(request, remove),
	}
	if a.Then == history.Set {
		attempts = append(attempts, setAll(withOthers, s.Market.Unique("v"), history.Always, 0))
	}
	if a.IsClaim {
		attempts = append(attempts, deleteByAmount(*a), Basket(request, change([]history.Access{*a}, remove)...))
	}
	// A write that a plain connection abandons could run after the refund, and would then be allowed.
	if s.Spans {
		s.Do(barred(attempts[s.Random.IntN(len(attempts))]))
	}
}

// change returns the accesses that do something to the keys that were written, if they are still as they were left.
// A claim is confirmed in place of being set.
func change(written []history.Access, how history.Access) (keys []history.Access) {
	for _, was := range written {
		a := how
		a.Key, a.If, a.IfValue, a.IsClaim = was.Key, history.ValueIs, was.Value, was.IsClaim || was.Then == history.Claim
		if was.Then == history.Claim && a.Then == history.Set {
			a = history.Access{Key: was.Key, If: history.Present, Then: history.Expire, Value: was.Value, IsClaim: true}
		}
		keys = append(keys, a)
	}
	return keys
}

// refund keeps the market from selling out.
func (s *Shopper) refund() {
	if len(s.owned) == 0 || len(s.owned) == 1 && !s.oneIn(4) {
		return
	}
	keys := change(s.owned[0], history.Access{Then: history.Delete})
	op := s.insist(Basket(s.Market.RequestBeside(keys[0].Key), keys...))
	gone := op.Answered() || op.Barred
	for i := 0; i < len(keys) && (op.Outcome == history.Refused || op.Barred); i++ {
		if keys[i].IsClaim {
			gone = s.releaseClaim(keys[i].Key) && gone
		} else {
			gone = s.Do(single(keys[i], oneOrRefused, "DELIFEQ", keys[i].Key, keys[i].IfValue)).Answered() && gone
		}
	}
	if gone {
		s.owned = s.owned[1:]
	}
}

// releaseClaim deletes one by the version that it reads, and reports whether that was answered.
func (s *Shopper) releaseClaim(key string) bool {
	op := s.Do(Read(key))
	if op.Answered() && op.Keys[0].Saw.Present {
		op = s.Do(Release(Seat{key, op.Keys[0].Saw.Version}))
	}
	return op.Answered()
}

// deleteByAmount must never delete the claim.
func deleteByAmount(claim history.Access) Command {
	return single(history.Access{Key: claim.Key, If: history.ValueIs, IfValue: claim.Value, IsClaim: true, Then: history.Delete}, oneOrRefused, "DELIFEQ", claim.Key, claim.Value)
}

// stand buys standing room without CAS.DO.
func (s *Shopper) stand() {
	claim := s.newClaim([]time.Duration{s.ttl(), s.ttl(), 0}[s.Random.IntN(3)])
	key, take := claim.Key, takeFromPool(claim)
	var op *history.Op
	if s.oneIn(2) {
		op = s.insist(Once(s.Market.RequestBeside(key), take))
	} else if op = s.Do(take); !op.Answered() {
		s.Do(Read(key))
	}
	if op.Outcome != history.Refused && op.Outcome != history.NotApplied {
		s.owned, s.followed = append(s.owned, []history.Access{claim}), append(s.followed, key)
	}
	if op.Outcome != history.Done {
		return
	}
	pool, extend := claim.Taking.Pool, history.Access{Key: key, Then: history.Expire, TTL: s.ttl()}
	next := []Command{
		single(history.Access{Key: key, Then: history.Expire}, persisted, "PERSIST", key),
		deleteByAmount(claim),
		Release(Seat{key, op.Keys[0].Got}),
	}
	if claim.TTL != 0 {
		next = append(next, single(extend, seeing(sawPresence), "PEXPIRE", key, milliseconds(extend.TTL), "XX"))
	} else {
		extend.If, extend.IfVersion = history.VersionIs, op.Keys[0].Got
		next = append(next, Basket(s.Market.RequestBeside(key), extend))
	}
	// A write that a plain connection abandons could run once the claim is gone, and would then be allowed.
	if claim.TTL == 0 && s.Spans {
		next = append(next, forbidden(pool, "DEL", pool), forbidden(pool, "SET", pool, "99"), forbidden(key, "INCR", key), forbidden(key, "CAS.SET", key, fmt.Sprint(op.Keys[0].Got), "99"))
	}
	s.Do(next[s.Random.IntN(len(next))])
	s.Do(Sums(pool))
}

// read returns what it found of some keys, with their versions if they are read one by one.
func (s *Shopper) read(keys []string) (found []history.Access) {
	reads := []Command{ReadValues(keys...)}
	if s.oneIn(2) {
		reads = nil
		for _, key := range keys {
			reads = append(reads, Read(key))
		}
	}
	for _, c := range reads {
		if op := s.Do(c); op.Answered() {
			found = append(found, op.Keys...)
		}
	}
	return found
}

// unchanged returns a check that a key is as a read found it.
func unchanged(found history.Access) history.Access {
	if found.Saw.Present && found.Saw.Version == 0 {
		return history.Access{Key: found.Key, If: history.ValueIs, IfValue: found.Saw.Value}
	}
	return history.Access{Key: found.Key, If: history.VersionIs, IfVersion: found.Saw.Version}
}

// shuffle writes some registers, provided that they and some others are as it has read them.
func (s *Shopper) shuffle() {
	var keys []history.Access
	value := s.Market.Unique("v")
	for i, found := range s.read(s.some("register", 4)) {
		a := unchanged(found)
		if i == 0 || s.oneIn(2) {
			a.Then, a.Value = history.Set, value
		}
		keys = append(keys, a)
	}
	if len(keys) > 0 {
		s.basket(keys...)
	}
}

func (s *Shopper) browse() {
	s.read(slices.Concat(s.some("seat", 6), s.some("register", 6), s.some("note", 3)))
	s.Do(Sums(s.newClaim(0).Taking.Pool))
}

// meddle sends one of Redis's commands on several keys.
func (s *Shopper) meddle() {
	seats, value := s.some("seat", 3), s.Market.Unique("v")
	commands := []Command{setAll(s.some("note", 3), value, history.Always, 0), setAll(seats, value, history.Absent, 0), deleteAll(seats), countAll(seats)}
	c := commands[s.Random.IntN(len(commands))]
	if op := s.Do(c); c.args[0] == "MSETNX" && op.Outcome != history.Refused {
		s.owned = append(s.owned, c.keys)
	}
}
