package operate

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

// guardsAtOnce is how many ensembles are worked on side by side. Each has one small write under way, so a sale hardly notices.
const guardsAtOnce = 8

// Guard guards every key that has a prefix, and is there throughout.
func (o Operator) Guard(ctx context.Context, prefix string) error {
	cluster, err := o.Client.Transfer(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	bar, left, guarded := newBar(o, "ensembles", cluster.Ensembles), cluster.Ensembles, 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(guardsAtOnce)
	for ensemble := range cluster.Ensembles {
		group.Go(func() error {
			n, err := cluster.Guard(ctx, ensemble, []byte(prefix))
			mu.Lock()
			defer mu.Unlock()
			if guarded += n; err == nil {
				left--
				bar.show(left)
			}
			return err
		})
	}
	err = group.Wait()
	if bar.end(); err != nil {
		return fmt.Errorf("stopped after guarding %s, and the same command does the rest: %w", count(guarded, "key"), err)
	}
	o.say("Guarded %s. Every key that starts with %q is now guarded.", count(guarded, "more key"), prefix)
	return nil
}
