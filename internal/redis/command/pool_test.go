package command

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// The clock also steps back, as it may under a new leader.
func TestAPoolsSumsAreThoseOfItsLiveClaims(t *testing.T) {
	t.Parallel()
	for seed, claims := range []int{5, 60, 4000} {
		l, random := newLeader(t), rand.New(rand.NewPCG(uint64(seed), 0))
		for step := range 12_000 {
			claim, life := random.IntN(claims), 1+random.IntN(2*claims)
			switch n := random.IntN(100); {
			case n < 60:
				l.say(fmt.Sprintf("POOL.TAKE p %d %d OF 9000 PX %d", claim, 1+claim%3, life))
			case n < 63:
				l.say(fmt.Sprint("PERSIST ", claim))
			case n < 75:
				l.say(fmt.Sprintf("CAS.SET %d latest %d PX %d", claim, 1+claim%3, life))
			case n < 85:
				l.say(fmt.Sprint("CAS.DEL ", claim, " latest"))
			case n == 85:
				l.sweep()
			case n == 86:
				l.wait(-3 * time.Millisecond)
			}
			l.wait(time.Duration(random.IntN(2)*random.IntN(900)) * time.Microsecond)
			if step%(1+claims/10) == 0 {
				l.checkSums(claims)
			}
		}
		for claim := range claims {
			l.say(fmt.Sprintf("CAS.SET %d latest %d PX 1", claim, 1+claim%3))
		}
		l.wait(time.Second)
		if l.sweep(); l.Keys.Len() != 1 {
			t.Errorf("%d entries are left besides the horizon", l.Keys.Len()-1)
		}
	}
}

func (l *leader) checkSums(claims int) {
	var got, want kv.Sums
	l.commit(func(tx *kv.Txn) { got, _ = kv.Pools{Txn: tx}.Sums([]byte("p")) })
	// What the sums have shown must stay so under a clock that is behind.
	l.wait(-time.Second)
	defer l.wait(time.Second)
	l.commit(func(tx *kv.Txn) {
		for claim := range claims {
			e, present := tx.Get([]byte(strconv.Itoa(claim)))
			if amount, _ := wire.ParseInt(e.Value); e.Expiry == 0 {
				want.Sold += amount
			} else {
				want.Held += amount
			}
			if present {
				want.Capacity = 9000
			}
		}
	})
	if got != want {
		l.t.Fatalf("the pool has %+v, and its claims %+v", got, want)
	}
}

func (l *leader) take(claim int) *kv.Txn {
	l.wait(10 * time.Microsecond)
	return l.commit(func(tx *kv.Txn) {
		kv.Pools{Txn: tx}.Take([]byte("p"), strconv.AppendInt(nil, int64(claim), 10), 1, basket.Limit{Capacity: 1 << 40}, tx.After(time.Hour.Microseconds()))
	})
}

func TestATakeWritesLittleHoweverManyClaimsThereAreOrHaveEnded(t *testing.T) {
	t.Parallel()
	const claims = 50_000
	l, changes := newLeader(t), 0
	l.say(fmt.Sprint("POOL.SET p ", 1<<40))
	for claim := range claims {
		changes += len(l.take(claim).Changes())
	}
	if changes > claims*5/2 {
		t.Errorf("%d takes have written %d entries", claims, changes)
	}
	l.wait(time.Hour - time.Millisecond)
	if changes := len(l.take(claims).Changes()); changes > 10 {
		t.Errorf("after most claims have ended, a take writes %d entries", changes)
	}
	l.expect(fmt.Sprintf("POOL.GET p => :%d :105 :0", 1<<40))
}

// sell takes a place, and usually releases the one that was taken a thousand before. It returns how many entries that wrote.
func (l *leader) sell(claim int) (changes int) {
	changes = len(l.take(claim).Changes())
	return changes + len(l.commit(func(tx *kv.Txn) {
		key := strconv.AppendInt(nil, int64(claim-1000), 10)
		if claim%10 < 9 {
			tx.On(kv.Conditional).Delete(key)
		}
	}).Changes())
}

func TestAReleaseWritesLittle(t *testing.T) {
	t.Parallel()
	const claims = 20_000
	l, changes := newLeader(t), 0
	for claim := range claims {
		changes += l.sell(claim)
	}
	if changes > claims*5 {
		t.Errorf("%d takes and nearly as many releases have written %d entries", claims, changes)
	}
}

func BenchmarkTakeAndRelease(b *testing.B) {
	l := newLeader(nil)
	for claim := 0; b.Loop(); claim++ {
		l.sell(claim)
	}
}

func BenchmarkTake(b *testing.B) {
	for _, claims := range []int{1000, 1_000_000} {
		b.Run(strconv.Itoa(claims), func(b *testing.B) {
			l := newLeader(nil)
			for claim := range claims {
				l.take(claim)
			}
			for claim := claims; b.Loop(); claim++ {
				l.take(claim)
			}
		})
	}
}
