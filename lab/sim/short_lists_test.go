package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// An ensemble of three has a faulty member, and one of its peers is moved. Then a second node dies. The ensemble
// must go on if two of its peers are sound, and otherwise once the fault is mended.
func TestAnEnsembleOfThreeOutlastsAFaultyPeerAndADeathDuringAMove(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*node) filter{
		"deaf":  func(n *node) filter { return all(data, to(n)) },
		"mute":  func(n *node) filter { return all(data, from(n)) },
		"large": func(n *node) filter { return all(large, touching(n)) },
	}
	stages := map[string]func(quorum.View) bool{"learning": quorum.View.Changing, "joint": quorum.View.Joint}
	const faulty, incoming = 2, 3
	for fault, lost := range faults {
		for stage, reached := range stages {
			for leaving := range 3 {
				for dying := range 4 {
					t.Run(fmt.Sprintf("%s,%s,leaving=%d,dying=%d", fault, stage, leaving, dying), func(t *testing.T) {
						t.Parallel()
						tell(t, fleetOf(7, 3, 1), func(s *story) {
							s.settle()
							cast := s.nodesWhere(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
							s.move(0, cast[:3]...)
							s.crown(cast[0])
							cut := s.drop(lost(cast[faulty]))
							s.outcomeOf(largeWrite)
							s.order(headFor(0, ids(cast...).Without(cast[leaving].id)))
							s.await("the move gets that far", func() bool { return reached(s.view()) })
							cast[dying].crash()
							s.pass(5 * time.Second)
							if sound := s.view().Old.Without(cast[faulty].id, cast[dying].id); len(sound) < 2 {
								s.mend(cut)
							}
							s.require(s.takesAWrite(5*time.Second), "the ensemble takes no write under %d", s.view())
							s.mend(cut)
							cast[dying].boot()
							s.order(root.CancelMoves())
							s.sitOutProbations()
							s.recoverAndAudit()
						})
					})
				}
			}
		}
	}
}

// headFor gives an ensemble a target, and leaves the steps to the root.
func headFor(id quorum.EnsembleID, list quorum.List) root.Command {
	return func(s *meta.State) ([]meta.Record, error) {
		e := *s.Ensemble(id)
		e.Target = list
		return []meta.Record{&e}, nil
	}
}

// A root that stayed on one node would outlast the death of the second, but not this.
func TestARootThatHasGrownToTwoKeepsADecisionThatOneDiskForgets(t *testing.T) {
	t.Parallel()
	tell(t, calm(1, 3), func(s *story) {
		s.settle()
		s.join(s.newNode("joiner"))
		s.settle()
		syncs := len(s.nodes[0].disk.synced)
		s.drop(news)
		s.order(root.SetHealAfter(time.Hour))
		s.goBack(s.nodes[0], syncs)
		s.pass(s.leases(20))
		leader := s.leader(quorum.Root)
		s.require(leader != nil && leader.core.Meta().Cluster.HealAfter == time.Hour, "the root has forgotten a decision")
	})
}
