package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Holds, sold seats and losers' replies fill a cluster, while one follower misses the last part of that. It returns, and the leader dies.
func TestHoweverAClusterHasFilledItsHoldsEndAndItGrowsAgain(t *testing.T) {
	t.Parallel()
	for seed := range *generatedSizes {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			p := calm(4, 1)
			p.tokens = true // Otherwise the follower may still be unproven when the leader dies, and that is two failures of three.
			p.memoryLimit = 256<<10 + r.Int64N(512<<10)
			longest, heldPercent, missedFrom := 16<<r.IntN(10), 10+r.IntN(91), r.Int64N(p.memoryLimit)
			onStageWith(t, p, 3, func(s *story, cast []*node) {
				var values []string
				var holds []int
				down := false
				for n := 0; ; n++ {
					value, timer := strings.Repeat("v", 1+r.IntN(longest)), ""
					if r.IntN(100) < heldPercent {
						timer = " PX 3600000"
					}
					if s.exchange(fmt.Sprintf("SET {b}s%d %s%s", n, value, timer)).outcome != kv.Done {
						break
					}
					if values = append(values, value); timer != "" {
						holds = append(holds, n)
					}
					s.exchange(fmt.Sprintf("CAS.DO {b}l%0*d KEEP 3600000 IFVER {b}s%d 0 SET b mine", 1+r.IntN(900), n, n))
					if !down && cast[0].core.Stats().KeyBytes >= missedFrom {
						cast[2].crash()
						down = true
					}
				}
				cast[2].boot()
				s.pass(time.Duration(r.Int64N(int64(s.lease))))
				cast[0].crash()
				s.require(s.within(time.Minute, anyServes(cast[1:])), "nobody serves")
				s.pass(s.leases(2))
				for _, n := range holds {
					clause := fmt.Sprintf("SET {b}s%d %s%s", n, values[n], strings.Repeat("s", r.IntN(table.ConfirmBytes+1)))
					if r.IntN(4) == 0 {
						clause = fmt.Sprintf("DEL {b}s%d", n)
					}
					s.require(s.applies(r.IntN(4) == 0, fmt.Sprintf("%036d", n), clause), "hold %d cannot end", n)
				}
				for n := range values {
					s.require(s.refund(fmt.Sprint("{b}s", n)), "key %d cannot be deleted", n)
				}
				s.pass(s.leases(2))
				s.require(s.exchange("SET {b}new held PX 1000").outcome == kv.Done, "growth does not resume")
				cast[0].boot()
			})
		})
	}
}
