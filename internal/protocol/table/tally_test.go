package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/quota"
)

func bookOf(prefixes ...string) *quota.Book {
	var users []quota.User
	for _, prefix := range prefixes {
		users = append(users, quota.User{Name: prefix, Prefixes: []string{prefix}})
	}
	return quota.NewBook(1, users, nil, 0)
}

func TestACountThatGoesOnAmongWritesEndsExact(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), new(Table)
	write := func(count int) {
		for range count {
			e := Entry{Key: fmt.Appendf(nil, "%c%d", "abc"[random.IntN(3)], random.IntN(5000)), Version: Seq(random.IntN(4))}
			if !e.Deletes() {
				e.Value, e.Expiry = make([]byte, random.IntN(1+random.IntN(3000))), newTimer(1e12, 0)*Timer(random.IntN(2))
			}
			keys.Apply(e)
		}
	}
	write(20_000)
	book := bookOf("a", "b")
	keys.SetTally(book.NewTally())
	keys.Tally().Assume(quota.Leading)
	steps := 0
	for ; book.Counting(); steps++ {
		write(50)
		keys.Recount(100)
	}
	write(1000)
	want := map[byte]int64{}
	for e := range keys.All() {
		use := useOf(+1, e.Key, e.Value, e.Expiry, e.Kind)
		want[e.Key[0]] += use.Timed + use.Lasting
	}
	for i, s := range book.Statements() {
		if s.Memory != want["cab"[i]] || steps < 50 {
			t.Errorf("after %d steps, %s has %d bytes and not %d", steps, s.Name, s.Memory, want["cab"[i]])
		}
	}
}

func TestAForksChangesCountOnlyOnceItTakesItsTablesPlace(t *testing.T) {
	book, keys := bookOf("a", "b"), new(Table)
	keys.SetTally(book.NewTally())
	keys.Tally().Assume(quota.Following)
	keys.Apply(Entry{Key: []byte("a1"), Version: 1})
	one, fork := book.Statements()[1].Held, keys.Fork()
	fork.Apply(Entry{Key: []byte("a2"), Version: 2})
	before := book.Statements()[1].Held
	keys.Tally().Assume(quota.Apart)
	fork.Tally().Assume(quota.Following)
	if after := book.Statements()[1].Held; one == 0 || before != one || after != 2*one {
		t.Errorf("one key takes %d bytes; with another in a fork the node has %d, and then %d", one, before, after)
	}
}

// BenchmarkTally overwrites keys at random in a node's 4,096 tables, among so many users.
func BenchmarkTally(b *testing.B) {
	const keys = 1 << 20
	for _, users := range []int{1, 2, 100} {
		b.Run(fmt.Sprint(users), func(b *testing.B) {
			var prefixes []string
			for i := range users {
				prefixes = append(prefixes, fmt.Sprintf("seller%d:", i))
			}
			book, tables, e := bookOf(prefixes...), make([]Table, 4096), Entry{Value: make([]byte, 30), Version: 1}
			for i := 0; i < len(tables) && book != nil; i++ {
				tables[i].SetTally(book.NewTally())
				tables[i].Tally().Assume(quota.Following)
			}
			put := func(n int) {
				e.Key = append(append(e.Key[:0], prefixes[n/len(tables)%users]...), byte(n), byte(n>>8), byte(n>>16))
				tables[n%len(tables)].Apply(e)
			}
			for n := range keys {
				put(n)
			}
			for b.Loop() {
				put(rand.IntN(keys))
			}
		})
	}
}
