package admin

import (
	"context"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

const guardPath = "/v1/guard"

// guardRequest asks an ensemble's leader for one kv.GuardPage. It is safe to repeat.
type guardRequest struct {
	Ensemble int    `json:"ensemble"`
	Prefix   []byte `json:"prefix"`
	Cursor   int    `json:"cursor"`
}

func (s *Server) guardPage(ctx context.Context, req guardRequest) (kv.GuardProgress, error) {
	switch {
	case len(req.Prefix) == 0:
		return kv.GuardProgress{}, rpc.Refuse("give a prefix: a guard on every key would stop locks and counters too")
	case req.Cursor < 0:
		return kv.GuardProgress{}, rpc.Refuse("the cursor is negative")
	case req.Ensemble == 0 && req.Cursor == 0:
		callerOf(ctx).named(s.cfg.Log).InfoContext(OnRecord(ctx), "an operator is guarding keys", "prefix", string(req.Prefix))
	}
	page := &kv.GuardPage{Prefix: req.Prefix, Cursor: req.Cursor}
	if err := s.run(ctx, req.Ensemble, page); err != nil {
		return kv.GuardProgress{}, err // The page may still be running.
	}
	return page.GuardProgress, nil
}

// Guard guards the keys of one ensemble that have a prefix. It returns how many had no guard, less any whose answer was lost.
func (t *Transfer) Guard(ctx context.Context, ensemble int, prefix []byte) (guarded int, err error) {
	for page := (kv.GuardProgress{}); !page.Done; guarded += page.Guarded {
		req := guardRequest{ensemble, prefix, page.Next}
		err := t.withLeader(ctx, ensemble, sharedStall, func(ctx context.Context, leader string) error {
			return t.caller.Call(ctx, leader, guardPath, req, &page)
		})
		if err != nil {
			return guarded, err
		}
	}
	return guarded, nil
}
