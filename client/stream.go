package client

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// tokenEvery is how often a watch tells a node the time on its own clock, by which marks are dated.
const tokenEvery = 250 * time.Millisecond

// stream is a connection on which a node sends frames as it has news (frame.Frame). It is never
// opened again: whoever used it asks afresh on another.
type stream struct {
	client *Client
	node   *node
	path   *path
	end    context.CancelFunc
	work   chan struct{}
	// room, unless nil, is as for WatchWithin.
	room func(more int) bool
	// listening is the instant since which it has been waiting for the node, or zero while it waits for
	// its own user instead.
	listening atomic.Int64

	mu     sync.Mutex
	unsent []byte
}

func (c *Client) newStream(n *node) *stream {
	s := &stream{client: c, node: n, path: n.path.Load(), work: make(chan struct{}, 1)}
	s.listening.Store(int64(c.now()))
	return s
}

// start connects, and hands over each chunk of frames. A chunk is valid until receive returns. Then
// ended is called, once. With dated set, marks can be dated to within a few milliseconds.
func (s *stream) start(ctx context.Context, prefix string, dated bool, receive func(chunk []byte) error, ended func(error)) {
	ctx, s.end = context.WithCancel(ctx)
	go func() {
		defer s.end()
		ended(s.run(ctx, prefix, dated, receive))
	}()
}

func (s *stream) run(ctx context.Context, prefix string, dated bool, receive func([]byte) error) error {
	l, err := s.client.connect(ctx, s.node, s.path)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { l.raw.Close() })
	if _, err := l.ask("TUTTI.STREAM", prefix); err != nil {
		return err
	}
	go s.write(ctx, l, dated)
	if s.room != nil {
		held := 0
		l.replies.mayResize = func(size int) bool {
			more := max(size-keptBuffer, 0) - held
			if more != 0 && !s.room(more) {
				return false
			}
			held += more
			return true
		}
		defer l.replies.mayResize(0)
	}
	for {
		s.listening.Store(int64(s.client.now()))
		replies, readErr := l.replies.read()
		s.listening.Store(0)
		for _, reply := range replies {
			if refusal, ok := replyError(reply); ok {
				return refusal
			}
			p := parser{rest: reply}
			chunk := p.bulk()
			if p.bad {
				return errMalformed
			}
			if err := receive(chunk); err != nil {
				return err
			}
		}
		if readErr != nil {
			return readErr
		}
	}
}

func (s *stream) write(ctx context.Context, l *link, dated bool) {
	sendToken := func() { s.send("TUTTI.TOKEN", strconv.FormatInt(int64(s.client.now()), 10)) }
	var tokenDue <-chan time.Time
	if dated {
		tokenDue = time.Tick(tokenEvery)
	}
	sendToken()
	for {
		select {
		case <-s.work:
		case <-tokenDue:
			sendToken()
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		out := s.unsent
		s.unsent = nil
		s.mu.Unlock()
		if len(out) == 0 {
			continue
		}
		if _, err := l.socket.Write(out); err != nil {
			s.end()
			return
		}
	}
}

// send queues a command, and does not block.
func (s *stream) send(args ...string) {
	s.mu.Lock()
	s.unsent = appendCommand(s.unsent, args...)
	s.mu.Unlock()
	wait.Wake(s.work)
}

// maxUnsent is room for some tens of thousands of waits.
const maxUnsent = 4 << 20

// congested reports whether the node has left so much unread that nothing should be sent which can be done without.
func (s *stream) congested() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) >= maxUnsent
}

// overdue returns for how long the node has owed a mark, or zero. It gives up a stream that has been
// silent for too long, or whose node is now reached in another way.
func (s *stream) overdue(now instant) time.Duration {
	if s.node.path.Load() != s.path {
		s.end()
	}
	since := instant(s.listening.Load())
	late := now - since - 2*frame.MarkEvery - s.client.options.Quiet
	if since == 0 || late <= 0 {
		return 0
	}
	if late > giveUpAfter {
		s.end()
	}
	s.client.suspectPath(s.node, s.path, s.path.noReplies(), now)
	return late
}

// seekLeader has the poller look for a slot's leader, which a node has failed to be for so long.
func (c *Client) seekLeader(slot int, suspect *node, since time.Duration) {
	c.poller.stalled(slot, suspect, since)
	c.sweeper.wake()
}
