package operate

import (
	"context"
	"fmt"
	"sync/atomic"
)

// Guard guards every key that has a prefix, and is there throughout.
func (o Operator) Guard(ctx context.Context, prefix string) error {
	w, err := o.newWalk(ctx)
	if err != nil {
		return err
	}
	var guarded atomic.Int64
	err = w.Each("guarded", func(ensemble int) error {
		n, err := w.cluster.Guard(ctx, ensemble, []byte(prefix))
		guarded.Add(int64(n))
		return err
	})
	if err != nil {
		return fmt.Errorf("stopped after guarding %s, and the same command does the rest: %w", count(int(guarded.Load()), "key"), err)
	}
	o.say("Guarded %s. Every key that starts with %q is now guarded, apart from pools.", count(int(guarded.Load()), "more key"), prefix)
	return nil
}
