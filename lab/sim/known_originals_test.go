package sim

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// Three of five disks go back, and their copies serve in other ensembles. Then the originals, which have every write of
// the stopped ensemble, are put back.
func TestKnownF170OriginalsCountAsOldOnceTheirCopiesHaveServed(t *testing.T) {
	t.Parallel()
	resumes := func(majority bool) (served bool) {
		p := calm(7, 1)
		p.ensembles, p.withMajority = 3, majority
		tell(t, p, func(s *story) {
			cast := s.setStage(5)
			s.move(1, cast[1:]...)
			s.move(2, cast[3], cast[4], cast[0])
			s.crown(cast[0])
			good := s.takeMostBack(cast)
			s.require(cast[0].peer(2).Proven() && cast[1].peer(1).Proven() && cast[2].peer(1).Proven(), "the story needs copies that serve")
			s.call(s.leader(1), 1, set, 0)
			s.pass(s.leases(4))
			s.powerCut(cast[:3], cast...)
			for i, d := range good {
				cast[i].disk = d
			}
			bootAll(cast...)
			s.pass(s.leases(3 * majorityLeases))
			served = s.served()
			for _, n := range cast[:3] {
				s.require(served || n.peer(0).Status().Old, "the ensemble waits, but not because the originals count as old")
			}
		})
		return served
	}
	var failure error
	if !resumes(false) || !resumes(true) {
		failure = errors.New("the ensemble stays stopped, with all its original disks")
	}
	knownbug.Expect(t, "F170", failure)
}
