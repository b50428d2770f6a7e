package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// This file carries the orders of `tutti import` and `tutti delete`, and reports the prefixes that those have closed.

const bulkPath = "/v1/bulk"

func (s *Server) bulkStep(ctx context.Context, order bulk.Order) (bulk.Answer, error) {
	step, err := bulk.NewStep(&order, s.node.Load().Ensembles())
	if err != nil {
		return bulk.Answer{}, asRefusal(err)
	}
	if err := checkVersion(order, s.node.Load().Gate.InUse()); err != nil {
		return bulk.Answer{}, err
	}
	if order.Verb == bulk.Begin {
		callerOf(ctx).named(s.cfg.Log).InfoContext(OnRecord(ctx), "an operator is closing a prefix", "prefix", string(order.Prefix), "for", order.Name())
	}
	if err := s.run(ctx, order.Ensemble, step); err != nil {
		return bulk.Answer{}, err // The step may still be running.
	}
	// A view can arrive before the metadata that says that it is closed.
	state := s.node.Load().Meta()
	known := state.Ensemble(quorum.EnsembleID(order.Ensemble))
	step.Restarted = step.Generation != 0 && (known == nil || known.View.Generation < step.Generation || state.Closed(known))
	return step.Answer, nil
}

func checkVersion(order bulk.Order, version compat.Version) error {
	if order.Verb.Changes() && version < bulk.Version {
		return rpc.Refuse("imports and deletes need cluster version %d, and this cluster is at %d; upgrade every node, and run `tutti upgrade finalize`", bulk.Version, version)
	}
	return nil
}

// Order gives one to its ensemble's leader.
func (t *Transfer) Order(ctx context.Context, order bulk.Order) (a bulk.Answer, err error) {
	if err := checkVersion(order, t.Version); err != nil { // A node of an earlier release would take it.
		return a, err
	}
	err = t.withLeader(ctx, order.Ensemble, sharedStall, func(ctx context.Context, leader string) error {
		return t.caller.Call(ctx, leader, bulkPath, order, &a)
	})
	return a, err
}

// ClosedPrefix is one that refuses clients because of an import or a delete.
type ClosedPrefix struct {
	Prefix string `json:"prefix"`
	// For is "import" or "delete".
	For string `json:"for"`
	// Ensembles counts the serving ones in which it is closed.
	Ensembles int `json:"ensembles"`
	// Finished is set if the command has changed its last key, so that only `tutti open --prefix` is left to do.
	Finished bool `json:"finished,omitzero"`
}

type closedPrefixes []ClosedPrefix

func (list *closedPrefixes) add(more ...ClosedPrefix) {
	for _, c := range more {
		at, found := slices.BinarySearchFunc(*list, c, func(a, b ClosedPrefix) int { return cmp.Or(cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.For, b.For)) })
		if found {
			(*list)[at].Ensembles += c.Ensembles
			(*list)[at].Finished = (*list)[at].Finished || c.Finished
		} else {
			*list = slices.Insert(*list, at, c)
		}
	}
}

// addEnsemble takes a leader's closures, which may be nil.
func (list *closedPrefixes) addEnsemble(id quorum.EnsembleID, cs *kv.Closures) {
	for i := 0; cs != nil && i < len(cs.List); i++ {
		list.add(ClosedPrefix{string(cs.List[i].Prefix), cs.List[i].Name(), 1, id == bulk.Home && cs.List[i].Stage > kv.ChangingKeys})
	}
}
