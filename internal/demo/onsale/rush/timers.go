package rush

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// readTimers notes each fan whose seats would not be held for as long as it asked.
func (r *rush) readTimers(ctx context.Context, visits []visit) error {
	const concurrency = 64
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(concurrency)
	for i := range visits {
		if v := &visits[i]; v.hold.Count > 0 && v.released == 0 {
			readers.Go(func() error { return r.readTimersOf(ctx, v) })
		}
	}
	return readers.Wait()
}

func (r *rush) readTimersOf(ctx context.Context, v *visit) error {
	const slack = 3 * time.Second // A change of leader may set a timer back.
	for _, seat := range r.block.Seats(v.hold) {
		var reply any
		if err := insist(ctx, func() (err error) {
			reply, err = r.client.Do(ctx, "PTTL", seat)
			return err
		}); err != nil {
			return err
		}
		least, most := holdFor-time.Since(r.began)-slack, holdFor+slack
		if left, _ := reply.(int64); left < least.Milliseconds() || left > most.Milliseconds() {
			v.wrong = cmp.Or(v.wrong, fmt.Sprintf("holds %s for %v, but PTTL gives %v", seat, holdFor, reply))
		}
	}
	return nil
}
