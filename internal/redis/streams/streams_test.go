package streams

import (
	"bytes"
	"context"
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// slowHome is a cluster with one entry. It applies an acknowledgement, and does not answer that.
type slowHome struct {
	delivered uint64
	pending   []feed.Pending
}

func (*slowHome) Ensembles() int             { return 1 }
func (*slowHome) LeaderNumber(int) int       { return 0 }
func (*slowHome) AwaitSpans(context.Context) {}

func (h *slowHome) Ask(_ context.Context, _ int, command string, message []byte) ([]byte, error) {
	r := codec.NewReader(message)
	if command == feed.QuestionCommand {
		news := feed.News{Served: true, Next: 1}
		if feed.ReadQuestion(&r).Spans[0].Count > 0 {
			news.Entries = []feed.Entry{{ID: feed.NewID(5, 0, 0), Change: feed.Change{Key: []byte("seat")}}}
		}
		return (&feed.Answer{News: []feed.News{news}}).Append(nil), nil
	}
	var result feed.Result
	switch o := feed.ReadOrder(&r); o.Verb {
	case feed.Acknowledge:
		h.pending = nil
		return nil, context.DeadlineExceeded
	case feed.Deliver:
		h.delivered, h.pending, result.Entries = 1, o.Entries, o.Entries
	case feed.Claim:
		result.Entries = h.pending
	}
	result.Cursors = []feed.Cursor{{Next: h.delivered}}
	return result.Append(nil), nil
}

// connection has no memory for its first reply.
type connection struct {
	Connection
	home     slowHome
	groups   consumer.Groups
	commands int
	out      wire.Output
}

func (*connection) HungUp() bool { return false }

func (*connection) BeforeSending(do func(context.Context)) { do(context.Background()) }

func (c *connection) WithGroup(feed, name string, run GroupCommand) *wire.Error {
	reply, err := run(context.Background(), c.groups.Get(&c.home, feed, name))
	if c.commands++; err != nil || c.commands == 1 {
		return wire.Errorf(wire.Timeout, "%v", err)
	}
	reply(&c.out)
	return nil
}

func TestNoAckSendsEveryEntryThatItAcknowledges(t *testing.T) {
	c := new(connection)
	s, read := Session{Connection: c}, bytes.Fields([]byte("XREADGROUP GROUP g c NOACK STREAMS feed:f >"))
	if err := s.XReadGroup(read); err == nil || len(c.home.pending) != 1 {
		t.Fatalf("a reply that is not sent gives %v, and leaves %v pending", err, c.home.pending)
	}
	if err := s.XReadGroup(read); err != nil || len(c.home.pending) != 0 || !bytes.Contains(c.out.Bytes(), []byte("seat")) {
		t.Fatalf("an acknowledgement without an answer gives %q and %v, and leaves %v pending", c.out.Bytes(), err, c.home.pending)
	}
}
