package operate

import (
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestOnlyASoundEnsembleThatServesRulesOutHalfAShow(t *testing.T) {
	for other, want := range map[admin.Reason]bool{"": false, admin.Creating: false, admin.DataLost: false, admin.NoMajority: true, admin.Electing: true} {
		s := &admin.Status{Ensembles: admin.Totals{Total: 2}, Unavailable: []*admin.Outage{{Reason: admin.Closed, Ensembles: []quorum.EnsembleID{0}}}}
		if other != "" {
			s.Unavailable = append(s.Unavailable, &admin.Outage{Reason: other, Ensembles: []quorum.EnsembleID{1}})
		}
		if mayHaveHalfAShow(s) != want {
			t.Errorf("beside an ensemble with the outage %q, the answer is not %v", other, want)
		}
	}
}
