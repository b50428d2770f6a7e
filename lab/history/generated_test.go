package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A flaw is a way in which a toy store breaks its promises, now and then.
type flaw string

const (
	flawless     flaw = ""
	skipsACheck  flaw = "skips a check"
	skipsAWrite  flaw = "skips a write"
	readsThePast flaw = "reads the past"
	keepsRefused flaw = "keeps a write of a refused request"
	runsAgain    flaw = "runs a resent request again"
	oversells    flaw = "oversells"
	leaks        flaw = "leaks"
	refusesATake flaw = "refuses a take that fits"
	toyCapacity       = 12
	toyStep           = 10 * ms
)

type toyEntry struct {
	value   string
	version uint64
	endsAt  time.Duration
	claim   bool
}

// toy is a store that runs one request at a time, and clients that see it through random delays and losses.
type toy struct {
	*rand.Rand
	flaw  flaw
	seats int

	now             time.Duration
	entries, before map[string]toyEntry
	version         uint64
	leaked          int64
	ops             []*Op
	// lapsed has the keys that have expired, and have not been read since.
	lapsed []string
}

func generate(seed uint64, f flaw, seats, requests int) []*Op {
	t := &toy{Rand: rand.New(rand.NewPCG(seed, 0)), flaw: f, seats: seats, entries: map[string]toyEntry{}, before: map[string]toyEntry{}}
	t.ops, t.now = []*Op{op(0, 1, Done, stock(toyCapacity))}, time.Second
	for i := range requests {
		t.send(t.draw(fmt.Sprint("v", i)))
		for ; len(t.lapsed) > 0; t.lapsed = t.lapsed[1:] {
			t.record(t.run([]Access{{Key: t.lapsed[0]}}))
		}
	}
	t.now += time.Minute
	for seat := range seats {
		t.record(t.run([]Access{{Key: fmt.Sprint("seat", seat)}}))
	}
	t.record(t.run([]Access{pool}))
	return t.ops
}

func (t *toy) slips(f flaw) bool { return t.flaw == f && t.IntN(10) == 0 }

func (t *toy) claims() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.entries)), func(key string) bool { return !t.entries[key].claim })
}

func (t *toy) draw(value string) (keys []Access) {
	if t.IntN(10) == 0 {
		return []Access{pool}
	}
	reads, ttl := t.IntN(2) == 0, time.Duration(t.IntN(2)*t.IntN(300))
	for _, seat := range t.Perm(t.seats)[:1+t.IntN(3)] {
		key := fmt.Sprint("seat", seat)
		e := []toyEntry{t.entries[key], t.entries[key], t.entries[key], t.before[key]}[t.IntN(4)]
		a := []Access{
			hold(key, value, ttl), set(key, value), swap(key, e.value, value), cas(key, e.version, value), cas(key, e.version, value),
			{Key: key, If: VersionIs, IfVersion: e.version}, {Key: key, If: ValueIs, IfValue: e.value, Then: Delete}, del(key), persist(key),
		}[t.IntN(9)]
		if reads {
			a = Access{Key: key}
		}
		keys = append(keys, a)
	}
	switch claims := t.claims(); {
	case reads:
	case t.IntN(2) == 0 || len(claims) == 0:
		keys = append(keys, claim("claim"+value, 1+t.IntN(3), ttl), pool)
	default:
		key := claims[t.IntN(len(claims))]
		keys = append(keys, []Access{{Key: key, If: Present, Then: Delete}, persist(key), {Key: key, If: Present, Then: Expire, TTL: 100 * ms}}[t.IntN(3)])
	}
	return keys
}

func (t *toy) record(op *Op) {
	op.Start, op.End = t.now-time.Duration(t.Int64N(int64(2*toyStep))), t.now+time.Duration(t.Int64N(int64(2*toyStep)))
	t.ops = append(t.ops, op)
	t.now += toyStep
}

func (t *toy) send(keys []Access) {
	if t.IntN(10) > 0 {
		t.record(t.run(keys))
		return
	}
	var answer *Op
	if t.IntN(2) == 0 {
		answer = t.run(keys)
	}
	name := fmt.Sprint("request", len(t.ops))
	t.record(&Op{Keys: keys, Spans: true, Request: name, Outcome: []Outcome{TimedOut, Abandoned}[t.IntN(2)]})
	// A take that stays in doubt would loosen the pool's bounds for good, so clients insist on those.
	if t.IntN(3) == 0 && !slices.Contains(keys, pool) {
		return
	}
	for i := range 4 {
		t.record(t.run(t.draw(fmt.Sprint(name, ".", i))))
	}
	if answer == nil || t.flaw == runsAgain {
		answer = t.run(keys)
	}
	t.record(answer.named(name, ""))
}

func (t *toy) put(key string, e toyEntry) {
	if old := t.entries[key]; old.claim && e.version == 0 && t.slips(leaks) {
		t.leaked += quantity(old.value)
	}
	if t.before[key], t.entries[key] = t.entries[key], e; e.version == 0 {
		delete(t.entries, key)
	}
}

func (t *toy) sums() (held, sold int64) {
	for _, e := range t.entries {
		if e.claim && e.endsAt != 0 {
			held += quantity(e.value)
		} else if e.claim {
			sold += quantity(e.value)
		}
	}
	return held + t.leaked, sold
}

func (t *toy) allows(a Access) bool {
	e := t.entries[a.Key]
	if a.Then == Claim {
		held, sold := t.sums()
		return held+sold+quantity(a.Value) <= toyCapacity && !t.slips(refusesATake) || t.flaw == oversells
	}
	return t.slips(skipsACheck) || map[Condition]bool{
		Always: true, Absent: e.version == 0, Present: e.version != 0, ValueIs: e.version != 0 && e.value == a.IfValue, VersionIs: e.version == a.IfVersion,
	}[a.If]
}

func (t *toy) run(keys []Access) *Op {
	for _, key := range slices.Sorted(maps.Keys(t.entries)) {
		if e := t.entries[key]; e.endsAt != 0 && e.endsAt <= t.now {
			t.put(key, toyEntry{})
			t.lapsed = append(t.lapsed, key)
		}
	}
	op := &Op{Keys: slices.Clone(keys), Spans: true}
	if i := slices.IndexFunc(keys, func(a Access) bool { return !t.allows(a) }); i >= 0 {
		op.Outcome, op.Keys[i].Blamed = Refused, true
		if t.slips(keepsRefused) {
			t.write(new(keys[0]))
		}
		return op
	}
	for i := range op.Keys {
		switch a := &op.Keys[i]; {
		case op.Writes():
			t.write(a)
		case *a == pool:
			held, sold := t.sums()
			*a = sawSums(toyCapacity, held, sold)
		case t.slips(readsThePast):
			a.Saw = SawEntry(t.before[a.Key].value, t.before[a.Key].version)
		default:
			a.Saw = SawEntry(t.entries[a.Key].value, t.entries[a.Key].version)
		}
	}
	return op
}

func (t *toy) write(a *Access) {
	t.version++
	e := toyEntry{value: a.Value, claim: a.Then == Claim}
	if a.Then == Expire {
		e = t.entries[a.Key]
	}
	if e.version, e.endsAt = t.version, 0; a.TTL != 0 {
		e.endsAt = t.now + a.TTL
	}
	if a.Then == Delete {
		e = toyEntry{}
	}
	if a.Then != Nothing {
		if a.Got = e.version; !t.slips(skipsAWrite) {
			t.put(a.Key, e)
		}
	}
}

func TestGeneratedHistoriesOfASoundStorePass(t *testing.T) {
	for seed := range uint64(100) {
		if err := Check(generate(seed, flawless, 3, 40), Options{}).Err(); err != nil {
			t.Fatalf("seed %d, with a search: %v", seed, err)
		}
		if err := Check(generate(seed, flawless, 3+int(seed%8), 400), Options{Wide: everyKey}).Err(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestEveryFlawIsFoundWithoutASearch(t *testing.T) {
	for f, promise := range map[flaw]string{
		skipsACheck: Serializable, skipsAWrite: Serializable, readsThePast: Serializable, keepsRefused: Serializable,
		runsAgain: Serializable, oversells: NoOversale, leaks: SumsAddUp, refusesATake: TrulyTooFew,
	} {
		for seed := range uint64(5) {
			if broken := brokenPromises(Check(generate(seed, f, 5, 1500), Options{Wide: everyKey})); !slices.Contains(broken, promise) {
				t.Errorf("seed %d: a store that %s breaks only %q", seed, f, broken)
			}
		}
	}
}

func BenchmarkAWideHistory(b *testing.B) {
	ops := generate(1, flawless, 24, 200_000)
	for b.Loop() {
		if err := Check(ops, Options{Wide: everyKey}).Err(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(ops)), "µs/request")
}
