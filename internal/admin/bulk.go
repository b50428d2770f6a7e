package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/bulk"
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

// Order gives one to its ensemble's leader.
func (t *Transfer) Order(ctx context.Context, order bulk.Order) (a bulk.Answer, err error) {
	err = t.withLeader(ctx, order.Ensemble, sharedStall, func(ctx context.Context, leader string) error {
		return t.caller.Call(ctx, leader, bulkPath, order, &a)
	})
	return a, err
}

// ClosedPrefix is one that refuses clients until a command has finished.
type ClosedPrefix struct {
	Prefix string `json:"prefix"`
	// For is "import" or "delete".
	For string `json:"for"`
	// Ensembles counts the serving ones in which it is closed.
	Ensembles int `json:"ensembles"`
}

type closedPrefixes []ClosedPrefix

func (list *closedPrefixes) add(more ...ClosedPrefix) {
	for _, c := range more {
		at, found := slices.BinarySearchFunc(*list, c, func(a, b ClosedPrefix) int { return cmp.Or(cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.For, b.For)) })
		if found {
			(*list)[at].Ensembles += c.Ensembles
		} else {
			*list = slices.Insert(*list, at, c)
		}
	}
}

// addEnsemble takes a leader's closures, which may be nil.
func (list *closedPrefixes) addEnsemble(cs *kv.Closures) {
	for i := 0; cs != nil && i < len(cs.List); i++ {
		list.add(ClosedPrefix{string(cs.List[i].Prefix), cs.List[i].Name(), 1})
	}
}
