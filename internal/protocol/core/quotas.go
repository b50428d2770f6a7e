package core

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
)

// bookkeeper keeps the node's quota.Book in step with the users, counts the keys that the tables had before, and carries
// the messages of a quota.Poll.
type bookkeeper struct {
	// users is the record that the Book was made from.
	users *meta.Users
	// next is the index in Core.hosted at which the count goes on, at countAt.
	next    int
	countAt mono.Time
	// poll is used while the node leads the root.
	poll quota.Poll
}

// A node counts so many keys at a time, which takes about a fifth of a millisecond, and then pauses.
const keysPerCount, countPause = 4096, time.Millisecond

func (k *bookkeeper) tick(c *Core) {
	if state := c.Meta(); state.Users != k.users {
		k.users = state.Users
		k.reopen(c)
	}
	book, now := c.env.Quotas, c.env.Now
	if book == nil {
		return
	}
	if book.Counting() && now >= k.countAt {
		k.count(c)
	}
	if c.term != nil && now >= k.poll.Due() {
		k.ask(c)
	}
}

func (k *bookkeeper) due(c *Core) mono.Time {
	due := mono.Never
	if book := c.env.Quotas; book != nil {
		if book.Counting() {
			due = k.countAt
		}
		if c.term != nil {
			due = min(due, k.poll.Due())
		}
	}
	return due
}

func (k *bookkeeper) reopen(c *Core) {
	record, earlier := k.users.Copy(), c.env.Quotas
	var writers []quota.User
	for _, u := range record.All {
		if u.MayWrite() {
			writers = append(writers, quota.User{Name: u.Name, Prefixes: u.Prefixes, Limits: u.Limits})
		}
	}
	book := quota.NewBook(uint64(record.Revision), writers, earlier, c.env.Now)
	if c.env.Quotas, c.whole.quotas = book, book; book == nil && earlier == nil {
		return
	}
	for _, h := range c.hosted {
		h.mu.Lock()
		h.keepTally(book)
		h.mu.Unlock()
	}
}

// keepTally follows each event of a peer, which may have given it another table or another role. The book may be nil.
func (h *hosted) keepTally(book *quota.Book) {
	switch {
	case book == nil || h.id == quorum.Root:
		h.Keys.SetTally(nil)
	case !h.Keys.Tally().IsOf(book.Keyspace):
		h.Keys.SetTally(book.NewTally())
	}
	if tally := h.Keys.Tally(); tally != h.tally {
		h.tally.Assume(quota.Apart)
		h.tally = tally
	}
	switch {
	case !h.Committed().IsZero():
		h.tally.Assume(quota.Leading)
	case h.Mark.NamesState():
		h.tally.Assume(quota.Following)
	default:
		h.tally.Assume(quota.Apart)
	}
}

func (k *bookkeeper) count(c *Core) {
	// Looking at a peer costs about as much as counting so many keys.
	const perPeer = 8
	for left := keysPerCount; left > 0 && c.env.Quotas.Counting(); left -= perPeer {
		h := c.hosted[k.next%len(c.hosted)]
		h.mu.Lock()
		if h.tally != nil {
			left -= h.Keys.Recount(left)
		}
		if h.tally == nil || h.tally.Reached() == quota.End {
			k.next++
		}
		h.mu.Unlock()
	}
	k.countAt = c.env.Clock().Add(countPause)
}

func (k *bookkeeper) ask(c *Core) {
	state := c.Meta()
	var nodes []quorum.NodeID
	for _, n := range state.Nodes() {
		if !n.Down && n.State < meta.Lost {
			nodes = append(nodes, n.ID)
		}
	}
	question := k.poll.Ask(c.env.Quotas, nodes, state.Cluster.Ensembles, c.env.Now)
	c.buf = question.Append(c.start(tagUseQuestion))
	for _, id := range nodes {
		c.transmit(id, GossipTraffic, c.buf)
	}
}

func (k *bookkeeper) onQuestion(c *Core, from quorum.NodeID, r *codec.Reader) {
	if question := quota.ReadQuestion(r); r.Err() == nil && c.env.Quotas != nil {
		if figures, ok := c.env.Quotas.Answer(&question, c.env.Now); ok {
			c.buf = figures.Append(c.start(tagUseAnswer))
			c.transmit(from, GossipTraffic, c.buf)
		}
	}
}

func (k *bookkeeper) onAnswer(from quorum.NodeID, r *codec.Reader) {
	if figures := quota.ReadFigures(r); r.Err() == nil {
		k.poll.Hear(from, &figures)
	}
}

// Statements returns what each user takes, or nothing if that is not being counted. It counts as a call of the Core.
func (c *Core) Statements() []quota.Statement { return c.env.Quotas.Statements() }
