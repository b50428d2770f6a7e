package sim

import (
	"bytes"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestALookupHeldUpPastTheLeaseIsNotAnswered(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		leader, lookups := s.leader(0), []table.Lookup{{Keys: []table.Sought{{Key: keyName(0)}}}}
		arrived := leader.clock.Now()
		leader.core.LookUp(lookups, replaying, arrived)
		s.require(lookups[0].Done, "the leader is not serving")
		leader.clock.reading += 2 * s.lease
		leader.core.LookUp(lookups, replaying, arrived)
		s.require(!lookups[0].Done, "a lookup is answered after the lease has run out")
	})
}

// A reply points into the table until it has been sent, which a slow client can put off for long.
func TestAValueThatHasBeenReadOutlastsLaterWritesAndItsLeader(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		var lent, copies [][]byte
		for _, leader := range []*node{cast[0], cast[1], cast[0], cast[1], cast[2]} {
			s.crown(leader)
			for i := range 100 {
				lookups := []table.Lookup{{Keys: []table.Sought{{Key: keyName(0)}}}}
				s.write(leader, 0)
				leader.core.LookUp(lookups, replaying, leader.clock.Now())
				value := lookups[0].Keys[0].Value
				s.require(lookups[0].Done && len(value) > 0, "the key was not found")
				lent, copies = append(lent, value), append(copies, bytes.Clone(value))
				if leader == cast[1] && i == 0 {
					break // It still has the memory that it took as a follower.
				}
			}
		}
		s.require(slices.EqualFunc(lent, copies, bytes.Equal), "a value has changed since it was read")
	})
}
