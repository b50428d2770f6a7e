package sim

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestAGreedyClientGainsNothingByRestartsOrNewLeaders(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 2 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {

		requests := 0
		flood := func(client uint32, nameBytes int) (saved int) {
			for ; ; saved++ {
				requests++
				line := fmt.Sprintf("CAS.DO {b}%0*d KEEP 3600000 IFVER b 1 SET b mine", nameBytes, requests)
				if s.hear(s.utter(kv.Pass{Client: client, Caller: uint32(requests)}, wordsOf(line))).outcome != kv.Done {
					return saved
				}
			}
		}
		s.require(flood(1, 500) > 100, "a lone client gets little")
		for range 4 {
			leader := s.awaitLeader()
			leader.crash()
			s.pass(s.leases(3))
			s.awaitLeader()
			s.require(flood(1, 500) == 0, "a new leader lets the client have more")
			leader.boot()
			s.settle()
			s.require(flood(1, 500) == 0, "a restart lets the client have more")
		}
		s.require(flood(2, 10) > 100, "another client finds no room")
	})
}
