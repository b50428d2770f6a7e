package root

import (
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// BeyondRepair reports whether an ensemble has lost so many disks that it will never elect
// a leader, and only AcceptLoss can bring it back. The root learns only from the operator which disks are old.
func BeyondRepair(s *meta.State, e *meta.Ensemble, oldDisks ...quorum.NodeID) bool {
	left := e.View.Among(survivors(s, e.View.Members()))
	return !e.View.Rule().Intact(left, left, e.View.Among(oldDisks))
}

// Salvaging reports whether an ensemble is being founded again after AcceptLoss. Any of its members
// may then hold the last copy of a write.
func Salvaging(s *meta.State, e *meta.Ensemble) bool {
	return e.ID != quorum.Root && e.View.Founding() && e.View.Generation != s.Cluster.Generation
}

func survivors(s *meta.State, list quorum.List) quorum.List {
	return slices.DeleteFunc(slices.Clone(list), func(id quorum.NodeID) bool { return s.Node(id).State >= meta.Lost })
}

// AcceptLoss founds ensembles that are beyond repair again, in a new generation, from what
// their surviving peers hold. Acknowledged writes that only the lost peers had are gone.
// They are closed until Open. The generation follows from now, the Unix second, and becomes part of the cluster's name. The spared nodes count as survivors even if they are
// recorded as lost. An ensemble that is being salvaged already goes on without its other lost members.
func AcceptLoss(ids []quorum.EnsembleID, now uint32, spared ...quorum.NodeID) Command {
	return Census{}.AcceptLoss(ids, now, spared...)
}

// giveUp is AcceptLoss, for which the ensembles that a Census has found in doubt count as beyond repair, and old disks as lost ones.
func giveUp(ids []quorum.EnsembleID, inDoubt map[quorum.EnsembleID]bool, now uint32, spared, oldDisks quorum.List) Command {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	return func(s *meta.State) ([]meta.Record, error) {
		generation, ready := generationAfterLoss(s.Generation(), now)
		var lost []*meta.Ensemble
		var lists []quorum.List
		fix := newFixer(s, new(health))
		// An incoming peer may have the newest copy of all.
		copies := func(e *meta.Ensemble) quorum.List {
			return slices.DeleteFunc(slices.Clone(e.View.Members()), func(id quorum.NodeID) bool {
				return s.Node(id).State >= meta.Lost && !slices.Contains(spared, id)
			})
		}
		if s.Cluster.Restoring != 0 && len(ids) > 0 {
			// The restore would go on, and finish without the keys that it had already sent.
			return nil, errors.New("the cluster is being restored, and the backup has all its data: start the nodes with empty data directories, and restore again")
		}
		for _, id := range ids {
			switch e := s.Ensemble(id); {
			case e == nil:
				return nil, fmt.Errorf("there is no ensemble %d", id)
			case id == quorum.Root:
				return nil, errors.New("the root's data cannot be given up; restore a backup into a new cluster")
			case !inDoubt[id] && Salvaging(s, e) && len(copies(e)) < len(e.View.New):
				lost, lists = append(lost, e), append(lists, survivors(s, fix.inherit(e.View.New)))
			case !inDoubt[id] && e.View.Founding():
			case !inDoubt[id] && !BeyondRepair(s, e, oldDisks...):
				return nil, fmt.Errorf("ensemble %d still has a majority of its disks, so nothing need be given up; if more are gone, name them with tutti recover --lost", id)
			case !ready:
				return nil, fmt.Errorf("the clock of the root's leader is not yet past the last restore or loss: %w", ErrBusy)
			default:
				lost, lists = append(lost, e), append(lists, survivors(s, fix.inherit(e.View.Old)))
			}
		}
		var records []meta.Record
		for i, list := range fleet(s, new(health)).Repair(lists) {
			if list = keepCopies(copies(lost[i]), list); len(list) == 0 {
				return nil, fmt.Errorf("no node is left to hold ensemble %d; join one first", lost[i].ID)
			}
			if lost[i].View.Founding() && !inDoubt[lost[i].ID] {
				records = append(records, refound(lost[i], list, lost[i].View.Generation))
			} else {
				records = append(records, refound(lost[i], list, generation))
			}
		}
		return records, nil
	}
}
