package health

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

const (
	// resignPeriods is how long a node asks for no support. That ends its leases even if none of its other
	// messages arrive. It does not go on, because there may be an ensemble that nobody else can lead.
	resignPeriods = 3
	// firstProbation is how long a node must be well before it is tested. A node that leads nothing
	// may only seem well, so the time doubles with each relapse, up to maxRelapses times.
	firstProbation = 10 * time.Second
	maxRelapses    = 4
)

// Standing is whether a node is set aside. The zero value, with a Period, is a node that is not.
type Standing struct {
	// Period is the lease's.
	Period time.Duration

	aside      bool
	resignsAt  mono.Time
	testAt     mono.Time
	relapses   int
	returnedAt mono.Time
	// calledBack is set if the last return came before the probation was over. A relapse then does not show that it was too short.
	calledBack bool
}

// Aside reports whether the node must keep from leading.
func (s *Standing) Aside() bool { return s.aside }

// StepAside begins a probation, and has the node resign at the given time whatever it still leads then.
func (s *Standing) StepAside(now, resignAt mono.Time) {
	if !s.aside {
		relapsed := s.returnedAt != 0 && now.Sub(s.returnedAt) < firstProbation<<maxRelapses
		if !relapsed {
			s.relapses = 0
		} else if !s.calledBack {
			s.relapses = min(s.relapses+1, maxRelapses)
		}
	}
	s.aside = true
	if !s.Resigning(now) {
		s.resignsAt = resignAt
	}
	s.RestartProbation(now)
}

// Resigning reports whether the node must ask for no support.
func (s *Standing) Resigning(now mono.Time) bool {
	return s.aside && now >= s.resignsAt && now < s.resignsAt.Add(resignPeriods*s.Period)
}

// RestartProbation follows any sign that the node is still not well.
func (s *Standing) RestartProbation(now mono.Time) {
	s.testAt = now.Add(firstProbation << s.relapses)
}

// TestAt returns when the probation ends. The node may then return, if it passes a test.
func (s *Standing) TestAt() mono.Time { return s.testAt }

// Return lets the node lead again.
func (s *Standing) Return(now mono.Time) {
	s.aside = false
	s.returnedAt, s.calledBack = now, now < s.testAt
}
