package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is a node's end of package consumer. Package streams has the commands that a gateway makes of it.

// These are the store's prices for one entry, for one that a search only passes, and for a feed's or a group's state in one ensemble.
const perEntry, perSearched, perEnsemble = 200 * time.Nanosecond, 30 * time.Nanosecond, 2 * time.Microsecond

// Tipped is a Backend that can tell quickly which ensembles have no news.
type Tipped interface{ Tips() recorder.Tips }

var errFeedMessage = wire.Errorf(wire.Err, "the message is malformed; the name of a feed, a group or a consumer has at most %d bytes of UTF-8", feed.MaxName)

func (c *conn) feedRights() recorder.Rights {
	r := recorder.Rights{Writes: c.role >= auth.Write}
	if !auth.IsBuiltIn(c.identity.user) {
		r.User = c.identity.user
	} else if r.Writes {
		r.User = auth.Write.String() // So the read password, which has no name, does not own this group.
	}
	if c.identity.confined() {
		r.Covers = c.identity.prefixes.Cover
	}
	return r
}

// answerQuestion serves feed.QuestionCommand. Only the first span is waited for, or redirected.
func (l *local) answerQuestion(args command.Args) *wire.Error {
	c, message := l.conn, codec.NewReader(args[1])
	r := &recorder.Reading{Rights: c.feedRights(), Question: feed.ReadQuestion(&message)}
	if message.Finish() != nil {
		return errFeedMessage
	}
	if backend, ok := c.server.Backend.(Tipped); ok {
		r.Tips = backend.Tips()
	}
	r.Span = r.Question.Spans[0]
	if err := l.surveyOne(uint64(r.Span.Ensemble), r.Run); err != nil {
		return err
	}
	r.Keep(true)
	l.tx.MayPass = true
	ensembles := c.server.Backend.Meta().Cluster.Ensembles
	price := time.Duration(0)
	for _, r.Span = range r.Question.Spans[1:] {
		if !r.Skips() {
			first, _ := slot.Range(r.Span.Ensemble, ensembles)
			r.Keep(r.Span.Ensemble < ensembles && c.server.Backend.Read(first, &l.tx, r))
			price += perEnsemble
		}
	}
	if err := c.pay(c.budget.Store, price+perEntry*time.Duration(r.Entries())); err != nil {
		return err
	}
	return c.writeMessage(r.Answer.Append(make([]byte, 0, r.Bytes())))
}

// carryOutOrder serves feed.OrderCommand. Every order may be repeated, so it is run as a read is, even if it writes.
func (l *local) carryOutOrder(args command.Args) *wire.Error {
	c, message := l.conn, codec.NewReader(args[1])
	step := &recorder.Step{Rights: c.feedRights(), Order: feed.ReadOrder(&message), Ensembles: c.server.Backend.Meta().Cluster.Ensembles}
	if message.Finish() != nil {
		return errFeedMessage
	}
	o := &step.Order
	price := perEntry*time.Duration(len(o.Cursors)+len(o.Entries)) + perEnsemble*time.Duration(feed.CountEnsembles(o.Entries))
	if o.Verb != feed.Look && o.Verb != feed.Deliver && o.Verb != feed.Acknowledge {
		price += perEnsemble * time.Duration(step.Ensembles)
	}
	if err := c.pay(c.budget.Store, price); err != nil {
		return err
	}
	if c.terms.shared {
		return errCostly
	}
	l.submitUnsent()
	if err := l.runOrder(step); err != nil {
		return err
	}
	return c.writeMessage(step.Result.Append(nil))
}

func (l *local) runOrder(step *recorder.Step) *wire.Error {
	switch home := feed.Home(step.Order.Feed); {
	case step.Order.Verb == feed.Look:
		return l.readNow(home, step.Run)
	case step.Order.Verb.Searches():
		if err := l.readNow(home, step.Gather); err != nil {
			return err
		} else if err := l.conn.pay(l.conn.budget.Store, perSearched*time.Duration(step.Gathered())); err != nil || !step.Search() {
			return err
		}
		fallthrough
	default:
		return l.submitNow(home, step.Run)
	}
}

func (c *conn) writeMessage(message []byte) *wire.Error {
	if !c.budget.Cover(&c.replyLoan, len(message)) {
		return budget.ErrNoBuffer
	}
	c.out.Value(message)
	return nil
}
