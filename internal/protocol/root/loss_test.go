package root

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestNoNodeOfTheFirstVersionTakesPartAfterALoss(t *testing.T) {
	upgraded := compat.Standing{Range: compat.Range{Oldest: compat.First, Newest: compat.Second}, Stamp: compat.First}
	const lost, survivor, bystander = 1, 3, 4
	for what, c := range map[string]struct {
		old           quorum.NodeID
		down, refused bool
	}{
		"is lost":                  {lost, false, false},
		"survives, and is down":    {survivor, true, true},
		"has no copy, and runs":    {bystander, false, true},
		"has no copy, and is down": {bystander, true, false},
	} {
		d := &draft{State: new(meta.State)}
		d.put(&meta.Cluster{ID: 1, Ensembles: 1, Peers: 3, Version: compat.First, Required: compat.First})
		for id := quorum.NodeID(1); id <= 5; id++ {
			n := &meta.Node{ID: id, Name: name(int(id)), Versions: upgraded}
			if id == c.old {
				n.Versions, n.Down = compat.FirstStanding, c.down
			}
			if id < survivor {
				n.State = meta.Lost
			}
			d.put(n)
		}
		d.put(&meta.Ensemble{View: quorum.View{Version: 2, Old: quorum.List{1, 2, 3}}, Preferred: survivor})
		records, err := AcceptLoss([]quorum.EnsembleID{0}, 1)(d.State)
		if (err != nil) != c.refused {
			t.Errorf("an old node that %s gives %v", what, err)
		}
		if err != nil {
			continue
		}
		d.put(records...)
		if _, err := Join(meta.Node{ID: 9, Name: "n9", Versions: compat.FirstStanding})(d.State); !errors.Is(err, compat.ErrRelease) {
			t.Errorf("after the loss, an old node's join gives %v", err)
		}
	}
}

func TestANewRootFinalizesTheUpgradeThoughNoKeysWereLost(t *testing.T) {
	const era = quorum.Era(9)
	at, survivors := meta.FirstRevision(era), quorum.List{1}
	s, _ := new(meta.State).Merge(meta.Delta{To: at, Records: []meta.Record{
		&meta.Cluster{Revision: at, ID: 1, Ensembles: 1, Peers: 1, Version: compat.First, Required: compat.First},
		&meta.Node{Revision: at, ID: 1, Versions: compat.Standing{Range: compat.Range{Oldest: compat.First, Newest: compat.Second}}},
		&meta.Ensemble{Revision: at, ID: quorum.Root, View: quorum.View{Version: era.FirstVersion(), Old: survivors}, Preferred: 1},
		&meta.Ensemble{Revision: at, View: quorum.View{Version: 2, Old: survivors}, Preferred: 1},
	}})
	records, err := Census{Era: era, Survivors: survivors}.AcceptLoss(nil, 10)(s)
	d := &draft{State: s}
	if d.put(records...); err != nil || !s.AwaitsCensus() || d.AwaitsCensus() || d.Cluster.Required != compat.Second {
		t.Errorf("the cluster requires version %d: %v", d.Cluster.Required, err)
	}
}
