package client

import (
	"context"
	"iter"
	"strconv"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/mux"
)

// Scan yields the keys of the whole cluster that match one of Redis's glob patterns, such as "{row7}:*". A key that is present
// throughout comes exactly once, whatever leaders change. An error ends the scan. Without a deadline in ctx, each page has Options.Timeout.
func (c *Client) Scan(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		c.AwaitSpans(ctx)
		for cursor := 0; cursor < c.Ensembles()*mux.ScanPlaces; {
			next, keys, err := c.scanPage(ctx, cursor, pattern)
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range keys {
				if name, _ := key.(string); !yield(name, nil) {
					return
				}
			}
			cursor = next
		}
	}
}

// scanPage asks the leader of the cursor's ensemble.
func (c *Client) scanPage(ctx context.Context, cursor int, pattern string) (next int, keys []any, err error) {
	w := c.waiter()
	w.describe(kindOther, false, "TUTTI.SCAN")
	for _, arg := range []string{strconv.Itoa(cursor), "MATCH", pattern, "COUNT", "1000"} {
		addArg(&w.Call, arg)
	}
	w.slot, _ = slot.Range(cursor/mux.ScanPlaces, c.Ensembles())
	w.relay.Costly = true
	if err := c.wait(ctx, w); err != nil {
		return 0, nil, err
	}
	defer c.release(w)
	if page, _ := w.Reply.([]any); len(page) == 2 {
		digits, _ := page[0].(string)
		next, _ = strconv.Atoi(digits)
		keys, _ = page[1].([]any)
	}
	if next <= cursor {
		return 0, nil, failure(ErrNotApplied, errMalformed)
	}
	return next, keys, nil
}
