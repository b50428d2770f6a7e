package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/room"
)

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes many megabytes, which takes minutes under the race detector")
	}
}

// withinCredit writes as a node does that ignores the levels. It reports whether the disk can ever take so many bytes.
func (n *tenant) withinCredit(bytes int, freeing bool, change func(*Batch)) bool {
	n.t.Helper()
	var credit room.Credit
	n.await("credit", func() bool {
		n.Expect(n.bytes, 0)
		credit = n.Credit(int64(bytes))
		return credit.Final || credit.For(freeing) >= int64(bytes)
	})
	fits := credit.For(freeing) >= int64(bytes)
	if fits {
		n.write(change)
	}
	return fits
}

// Whatever is saved within the credit, no commit lacks room, the snapshot can go round, and every key can be deleted.
func TestWithinItsCreditAStoreCanAlwaysFreeItsGarbage(t *testing.T) {
	skipIfShort(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 1))
			total := int64(8+r.IntN(24)) << 20
			n := newTenant(t, newSmallDisk(total))
			// A value takes up to four units, as the largest does on a disk of 32 MiB.
			value := strings.Repeat("v", int(total/32)>>r.IntN(5))
			// No two keys share a place, so that a slice can end between any two.
			var keys []string
			for taken, i := map[int]bool{}, 0; len(keys) < int(total)/len(value); i++ {
				if key := fmt.Sprint(string(rune('a'+len(keys)*4*len(value)/int(total))), i); !taken[placeOf(key)] {
					taken[placeOf(key)], keys = true, append(keys, key)
				}
			}
			for range 60 {
				// Half of the batches take all the credit that there is.
				each := len(value) + 32
				count := 1 + r.IntN(int(total)/8/each)
				if r.IntN(2) == 0 {
					count = int(n.Credit(0).Bytes) / each
				}
				first, shortens := r.IntN(len(keys)), r.IntN(8) == 0
				n.withinCredit(count*each, false, func(b *Batch) {
					for i := range count {
						if key := keys[(first+i)%len(keys)]; shortens {
							n.delete(b, key)
						} else {
							n.save(b, key, value)
						}
					}
				})
				switch r.IntN(12) {
				case 0:
					n.restart()
				case 1, 2:
					n.withinCredit(int(total), false, nil)
				}
				if n.space.stuck() {
					t.Fatalf("the snapshot is stuck, with %d bytes of data and %+v of log in %d", n.bytes, n.space.log.Load(), total)
				}
			}
			if n.bytes < total/3 {
				t.Errorf("only %d bytes of %d were ever taken", n.bytes, total)
			}
			for _, key := range keys {
				if !n.withinCredit(len(key)+recordOverhead, true, func(b *Batch) { n.delete(b, key) }) {
					t.Fatalf("no credit to delete, with %d bytes of data and %+v of log in %d", n.bytes, n.space.log.Load(), total)
				}
			}
			n.awaitPlenty()
		})
	}
}

func TestAQuotaRefusesGrowthBeforeAnyCommitLacksRoom(t *testing.T) {
	skipIfShort(t)
	disk := newSmallDisk(64 << 20)
	disk.taken = 32 << 20
	n := newTenant(t, disk)
	must(t, n.Close())
	n.user = mustOpen(t, overstating{disk})
	for n.Room() == room.Plenty {
		n.growBy("k", 100_000)
	}
	if free, _ := n.FreeBytes(); free > 32<<20-n.DiskBytes() {
		t.Errorf("%d bytes are said to be free", free)
	}
	for key := range len(n.want) {
		if !n.withinCredit(5000, false, func(b *Batch) { n.save(b, fmt.Sprint("k", key), n.value()) }) {
			t.Fatal("an overwrite is refused")
		}
	}
	disk.unfill()
	n.awaitPlenty()
}

// Each value stands for one of the largest with its original, which a repair saves together.
func TestRepairsAreCrampedBeforeTheyRunOutOfCredit(t *testing.T) {
	skipIfShort(t)
	const total, pairBytes = 48 << 20, 2 << 20
	n := newTenant(t, newSmallDisk(total))
	for n.withinCredit(pairBytes, false, func(b *Batch) { n.save(b, fmt.Sprint(len(n.want)), string(make([]byte, pairBytes))) }) {
	}
	if _, cramped := n.Capacity(); n.bytes <= cramped {
		t.Errorf("the credit has run out at %d bytes, and repairs may go on to %d", n.bytes, cramped)
	}
}
