// Package tcp gets round TCP's patience with a network that loses everything. The kernel doubles
// its pauses between tries, and so leaves a network unused for seconds after it has healed.
package tcp

import (
	"context"
	"errors"
	"net"
	"time"
)

// StallMargin is how overdue an acknowledgement must be to count as lost.
const StallMargin = 50 * time.Millisecond

// ErrNoAnswer means that the other side was silent for as long as the caller would wait.
var ErrNoAnswer = errors.New("no answer")

// Dial starts another attempt at each interval until one ends, or ctx does. The kernel would wait a
// whole second to repeat a lost SYN, while cutting attempts short would fail on a slow network.
func Dial(ctx context.Context, addr string, interval time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	first := make(chan result)
	for {
		go func() {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			select {
			case first <- result{c, err}:
			case <-ctx.Done():
				if err == nil {
					c.Close()
				}
			}
		}()
		select {
		case r := <-first:
			return r.conn, r.err
		case <-ctx.Done():
			return nil, ErrNoAnswer
		case <-time.After(interval):
		}
	}
}
