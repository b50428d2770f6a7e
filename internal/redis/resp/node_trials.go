package resp

import (
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/command"
)

// A write may first be tried as a read. That answers a loser without a copy of its arguments or a lane's lock, but a
// winner then runs twice. This file says when the trial is left out.

// streak is how many more of a connection's compare-and-sets are taken to be winners. Each winner that a trial finds speaks for
// the next few, so a connection on which half win tries one write in seven, and one that only loses tries them all.
type streak int

const longestStreak = 12

func (s *streak) note(won bool) {
	if won {
		*s = longestStreak
	}
}

// sparesTrial is true only for a write whose cost is known without one.
func (s *streak) sparesTrial(body command.Body) bool {
	call, isCall := body.(*command.Call)
	if *s == 0 || !isCall || call.Spec.Name != "cas.set" && call.Spec.Name != "cas.del" || !isSmall(call) {
		return false
	}
	*s--
	return true
}

// plenty spares a POOL.TAKE its trial as a read.
type plenty struct{ basket.Plenty }

func (p *plenty) hintFor(body command.Body) basket.PlentyHint {
	if call, isCall := body.(*command.Call); isCall && call.Spec.Name == "pool.take" {
		return p.Hint(call.Args[1])
	}
	return basket.PlentyHint{}
}
