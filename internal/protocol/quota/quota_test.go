package quota

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestAKeyBelongsToEveryUserThatHasAPrefixOfIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(length int) (s string) {
		for range length {
			s += string("abc"[random.IntN(3)])
		}
		return s
	}
	for range 500 {
		prefixesOf := [][]string{theRest: nil}
		for range random.IntN(6) {
			prefixesOf = append(prefixesOf, []string{text(1 + random.IntN(4)), text(1 + random.IntN(4))})
		}
		k := newKeyspace(prefixesOf)
		for range 50 {
			key := text(random.IntN(6))
			var want []owner
			for o, prefixes := range prefixesOf {
				if slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(key, p) }) {
					want = append(want, owner(o))
				}
			}
			if want == nil {
				want = onlyTheRest
			}
			if got := k.ownersOf([]byte(key)); !slices.Equal(got, want) {
				t.Fatalf("among %q, %q belongs to %v and not to %v", prefixesOf, key, got, want)
			}
		}
	}
}

func TestOneUserWithoutLimitsIsNotCounted(t *testing.T) {
	if b := NewBook(1, []User{{Name: "ann", Prefixes: []string{"a"}}}, nil, 0); b != nil || b.Of("ann") != nil {
		t.Errorf("there is a book: %+v", b)
	}
}

// fleet has cells of five nodes. Each node leads one ensemble, and follows the others of its cell.
type fleet struct {
	books []*Book
	// tallies has those of each ensemble.
	tallies [][]*Tally
	poll    Poll
	now     mono.Time
	// rootIsDown stops the poll.
	rootIsDown bool
}

func newFleet(nodes int, limits Limits) *fleet {
	f := &fleet{tallies: make([][]*Tally, nodes)}
	for node := range nodes {
		b := NewBook(1, []User{{"ann", []string{"a"}, limits}}, nil, 0)
		f.books = append(f.books, b)
		for ensemble := node / 5 * 5; ensemble < node/5*5+5; ensemble++ {
			t := b.NewTally()
			t.Reach(End)
			if t.Assume(Following); ensemble == node {
				t.Assume(Leading)
			}
			f.tallies[ensemble] = append(f.tallies[ensemble], t)
		}
	}
	f.offer(time.Second, 0, nil)
	return f
}

// offer sends so many writes of 1,000 bytes a second to some nodes in turn, and returns how many are taken.
func (f *fleet) offer(lasting time.Duration, perSecond int, nodes []int) (taken int) {
	for ms, sent := 1, 0; ms <= int(lasting.Milliseconds()); ms++ {
		if f.now = f.now.Add(time.Millisecond); f.now >= f.poll.Due() && !f.rootIsDown {
			f.round()
		}
		for ; sent < ms*perSecond/1000; sent++ {
			if f.write(nodes[sent%len(nodes)]) {
				taken++
			}
		}
	}
	return taken
}

func (f *fleet) write(node int) bool {
	a := f.books[node].Of("ann")
	if !a.MayWrite(f.now) {
		a.Refuse(OverWrites)
		return false
	}
	if _, may := a.MayGrow(1<<60, ForAnything); !may {
		return false
	}
	a.CountWrite()
	for _, t := range f.tallies[node] {
		t.Change(0, []byte("a"), Use{Lasting: 1000})
	}
	return true
}

func (f *fleet) round() {
	var ids []quorum.NodeID
	for i := range f.books {
		ids = append(ids, quorum.NodeID(i+1))
	}
	sent := f.poll.Ask(f.books[0], ids, len(ids), f.now)
	r := codec.NewReader(sent.Append(nil))
	question := ReadQuestion(&r)
	for i, b := range f.books {
		own, _ := b.Answer(&question, f.now)
		r = codec.NewReader(own.Append(nil))
		f.poll.Hear(ids[i], new(ReadFigures(&r)))
	}
}

func eachFleet(t *testing.T, test func(t *testing.T, nodes int, used []int)) {
	for _, nodes := range []int{5, 200} {
		all := make([]int, nodes)
		for i := range all {
			all[i] = i
		}
		for _, used := range [][]int{all, {3}, append(slices.Repeat([]int{0}, nodes), all...)} {
			t.Run(fmt.Sprintf("%d nodes, %d turns", nodes, len(used)), func(t *testing.T) { test(t, nodes, used) })
		}
	}
}

func TestMemoryIsExactInOneCellAndPassedByAtMostASecondsWritesInMany(t *testing.T) {
	const fit, perSecond = 51_234, 10_000
	eachFleet(t, func(t *testing.T, nodes int, used []int) {
		most := fit
		if slices.Max(used) >= 5 {
			most += perSecond
		}
		taken := newFleet(nodes, Limits{Memory: fit * 1000}).offer(10*time.Second, perSecond, used)
		if t.Log(taken); taken < fit || taken > most {
			t.Errorf("%d writes were taken, where %d fit", taken, fit)
		}
	})
}

func TestAPausedRootsSumsAndAStalePeersKeysRefuseNobody(t *testing.T) {
	f := newFleet(5, Limits{Memory: 100_000})
	taken := f.offer(time.Second, 1000, []int{0})
	paused := f.poll
	f.poll = Poll{}
	// The last node misses the deletes.
	for _, tally := range f.tallies[0][:4] {
		tally.Change(0, []byte("a"), Use{Lasting: -1000 * int64(taken)})
	}
	f.offer(time.Second, 0, nil)
	f.poll = paused
	f.round()
	for node := range f.books {
		if !f.write(node) {
			t.Errorf("node %d refuses a user that has deleted all its keys", node)
		}
	}
}

func TestAFloodGetsItsLimitOfWritesAndASaleBelowThatLosesNone(t *testing.T) {
	const limit = 2000
	eachFleet(t, func(t *testing.T, nodes int, used []int) {
		f := newFleet(nodes, Limits{Writes: limit})
		if taken := f.offer(5*time.Second, limit*9/10, used); taken != 5*limit*9/10 {
			t.Errorf("of %d writes below the limit, %d were taken", 5*limit*9/10, taken)
		}
		t.Log("as the flood begins:", f.offer(3*time.Second, 50*limit, used))
		if taken := f.offer(10*time.Second, 50*limit, used) / 10; taken < limit*95/100 || taken > limit*105/100 {
			t.Errorf("a flood makes %d writes a second", taken)
		}
		f.rootIsDown = true
		f.offer(believedFor, 0, nil)
		if taken := f.offer(10*time.Second, limit, []int{4}) / 10; taken < limit/nodes || taken > limit {
			t.Errorf("without a root, another node takes %d writes a second", taken)
		}
	})
}
