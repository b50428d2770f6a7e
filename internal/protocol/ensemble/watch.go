package ensemble

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
)

// passingAdvanceGap is the least time between two advances in passing of a watched ensemble's horizon.
const passingAdvanceGap = 50 * time.Millisecond

// Watch starts a query or refuses it, and returns by when Tick must be called. It takes a lease, so
// that the state at which a query starts is no older than any that its client has seen.
func (p *Peer) Watch(q *watch.Query) mono.Time {
	if !p.serving(p.env.Clock()) || p.lead.closed.Find(q.Reaches) != nil {
		q.Refuse()
		return mono.Never
	}
	l := p.lead
	if !l.feed.Wanted() {
		l.feed = p.env.Hub.NewFeed(p.id)
	}
	if !q.IsWait() && l.marks != nil && l.marks.searching {
		q.Refuse() // A new leader needs a few ticks to find its parts.
		return p.nextWatchedSweep()
	}
	l.admitQuery(p.env.Instant, q)
	return p.nextWatchedSweep()
}

// noteClosures follows a write of them. A subscriber of a closed prefix keeps what it had, and gets a snapshot once that is open.
func (l *leadership) noteClosures() {
	l.closed = kv.ClosedIn(&l.peer.Keys)
	if l.feed.Wanted() && l.closed.Find(l.feed.Reaches) != nil {
		l.closeFeed()
	}
}

// audience returns nil if nobody watches.
func (l *leadership) audience() kv.Audience {
	if !l.feed.FollowsParts() {
		return nil
	}
	return l.feed
}

// noteLock is kv.Tickets.Tell.
func (l *leadership) noteLock(key string, news kv.LockNews) {
	if l.feed.FollowsParts() {
		l.feed.NoteLock(l.peer.Mark.Seq, key, news, l.peer.env.Now)
		l.publish()
	}
}

// Join starts a query if the ensemble is served and watched already, and reports whether it did. That
// changes nothing beyond this peer, so it may be called as Read may. The same rule for times holds.
func (p *Peer) Join(at Instant, q *watch.Query) bool {
	joins := p.serving(at.Now) && (q.IsWait() && p.lead.feed.Wanted() || p.lead.feed.FollowsParts()) && p.lead.closed.Find(q.Reaches) == nil
	if joins {
		p.lead.admitQuery(at, q)
	}
	return joins
}

func (l *leadership) admitQuery(at Instant, q *watch.Query) {
	p := l.peer
	if !q.IsWait() && l.marks != nil {
		l.feed.FollowParts(p.Mark.Seq, &p.Keys, l.expiry.horizon, p.stored(l.marks.parts.entries), l.tickets.Undecided())
	}
	l.feed.Admit(q, &p.Keys, l.expiry.horizon, p.Mark.Seq, l.shownTimes(at))
	l.publish()
}

// shownTimes returns the clocks by which subscribers are told when a duration will end.
func (l *leadership) shownTimes(at Instant) table.Times {
	if at.Wall == 0 {
		at.Wall = l.peer.env.RoughTime()
	}
	return l.peer.times(at)
}

// Current returns a time such that feed has posted every write that ended before it, and has applied or ever will. That is
// zero unless its leader has a lease. The same rule for times holds as for Read.
func (p *Peer) Current(now mono.Time, feed *watch.Feed) mono.Time {
	if p.serving(now) && p.lead.feed == feed {
		return feed.UncommittedSince(now)
	}
	return 0
}

// publish follows every commit.
func (l *leadership) publish() {
	if l.feed != nil && !l.feed.Commit(l.committed) {
		l.closeFeed()
	}
}

func (l *leadership) closeFeed() {
	if l.feed != nil {
		l.feed.Close()
		l.feed = nil
	}
}

// nextWatchedSweep is nextSweep if somebody is waiting to hear of expiries.
func (p *Peer) nextWatchedSweep() mono.Time {
	if p.lead == nil || !p.lead.feed.Wanted() {
		return mono.Never
	}
	return p.lead.expiry.nextSweep()
}

// advancesInPassing reports whether a sweep that has found only keys that ended earlier should advance
// the horizon all the same. That ends keys which the pass has yet to reach. But each advance of a
// watched ensemble has the hub search all that is not swept yet, so there it is done sparingly.
func (x *expiring) advancesInPassing() bool {
	l := x.lead
	p := l.peer
	if !l.feed.Wanted() {
		return true
	}
	if p.env.Now < x.passingAdvanceAt.Add(passingAdvanceGap) {
		return false
	}
	x.passingAdvanceAt = p.env.Now
	return true
}
