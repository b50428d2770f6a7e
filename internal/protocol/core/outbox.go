package core

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// This file is the one place where "sync before reply" lives. A lane's saves collect in its open batch.
// The driver cuts that, syncs it, and says so; meanwhile the next one fills. Whatever reports on
// saved state waits here for the batch that holds the lane's latest save.

// Traffic is a class of messages.
type Traffic uint8

const (
	// LeaseTraffic must not queue behind the other classes.
	LeaseTraffic Traffic = iota
	// DataTraffic should arrive in order, or it costs repairs.
	DataTraffic
	GossipTraffic
	// PingTraffic must wait wherever DataTraffic would, since it is there to time that.
	PingTraffic
)

// Net sends payloads, which it copies. It may lose, repeat, reorder or join them, but joins LeaseTraffic with
// no other class. The Heart sends that too, while the Core may be at work.
type Net interface {
	Send(to quorum.NodeID, class Traffic, payload []byte)
	// Loss returns what share of the packets for a node, since the last call, had to be sent again.
	Loss(to quorum.NodeID) float64
}

// maxBacklogBytes is how much may wait for the disk before the node ignores its leaders.
const maxBacklogBytes = 64 << 20

// batch is what waits for one sync.
type batch struct {
	saved   int // bytes
	answers mail
	then    []func()
}

type outbox struct {
	outlet  Outlet
	records recorder

	open, syncing batch // syncing.saved is zero unless a sync is under way
	dirtyMarks    []*hosted
	// counted is the lane's part of its step's backlog.
	counted backlog

	// loopback and ownAcks are this node's messages to itself.
	loopback []byte
	ownAcks  []ack
	// buf is scratch space for encoding.
	buf       []byte
	sentBytes uint64
}

// NeedsSync reports whether the open batch has anything in it.
func (o *outbox) NeedsSync() bool { return o.open.saved > 0 }

// Cut closes the open batch, and reports whether it had anything. If so, the driver must take everything given
// to the lane's Disk so far, and call Synced once that is durable. Syncs has the whole order.
func (l *Lane) Cut() bool {
	if !l.NeedsSync() {
		return false
	}
	for some := range slices.Chunk(l.dirtyMarks, lookahead) {
		for _, h := range some {
			h.prefetchMark()
		}
		for _, h := range some {
			h.markDirty = false
			l.open.saved += l.records.mark(h.id, &h.Durable)
		}
	}
	l.dirtyMarks = l.dirtyMarks[:0]
	l.open, l.syncing = l.syncing, l.open
	l.core.ledger.addBacklog(l.recount())
	return true
}

// Synced says that the batch last cut is on disk.
func (l *Lane) Synced() {
	l.begin()
	b := &l.syncing
	l.leftovers = append(l.leftovers, b.then...)
	b.saved, b.then = 0, nil
	b.answers.drain(l.send, l.sendReceipt)
	l.end()
}

// unsynced returns the batch that holds the latest save, or nil if that is on disk.
func (o *outbox) unsynced() *batch {
	switch {
	case o.open.saved > 0:
		return &o.open
	case o.syncing.saved > 0:
		return &o.syncing
	}
	return nil
}

// answer sends a payload once everything saved so far is on disk.
func (l *Lane) answer(to quorum.NodeID, payload []byte) {
	if b := l.unsynced(); b != nil {
		b.answers.add(to, payload)
	} else {
		l.send(to, payload)
	}
}

// afterSync is for a step of the whole node. It calls f, in such a step, once everything saved so far is on disk.
func (o *outbox) afterSync(f func()) {
	if b := o.unsynced(); b != nil {
		b.then = append(b.then, f)
	} else {
		f()
	}
}

// backlog is what waits for the disk, in bytes.
type backlog struct {
	// queued is the open batch and all answers, and unsynced is the saves of both batches.
	queued, unsynced int
}

func (b *backlog) replace(old, now backlog) {
	b.queued += now.queued - old.queued
	b.unsynced += now.unsynced - old.unsynced
}

// recount returns the lane's backlog as of the last call, and as it is.
func (o *outbox) recount() (old, now backlog) {
	old = o.counted
	o.counted = backlog{o.open.saved + o.open.answers.size() + o.syncing.answers.size(), o.open.saved + o.syncing.saved}
	return old, o.counted
}

func (l *Lane) countBacklog() { l.step.backlog.replace(l.recount()) }

func (l *Lane) backlogged() bool {
	limit := cmp.Or(l.core.cfg.BacklogBytes, maxBacklogBytes)
	// What has been saved must be written before anything can be deleted, so it must fit on the disk.
	if l.step.disk.room > room.Plenty {
		limit /= 4
	}
	l.countBacklog()
	return l.step.backlog.queued > limit
}

// start begins a payload in the scratch buffer.
func (o *outbox) start(tag byte) []byte { return append(recycle(o.buf), tag) }

// send sends DataTraffic.
func (l *Lane) send(to quorum.NodeID, payload []byte) {
	if to != l.env.Self {
		l.sentBytes += uint64(len(payload))
		l.outlet.Send(to, DataTraffic, payload)
	} else if r := codec.NewReader(payload); IsForLanes(payload) {
		l.ownAcks = append(l.ownAcks, readAck(&r))
	} else {
		l.loopback = append(l.loopback, payload...)
	}
}

func (l *Lane) sendReceipt(to quorum.NodeID, r *Receipt) {
	l.buf = r.Append(recycle(l.buf))
	l.send(to, l.buf)
}

// transmit sends a message of the node's own.
func (c *Core) transmit(to quorum.NodeID, class Traffic, payload []byte) {
	switch {
	case class == DataTraffic || to == c.cfg.Self:
		c.home.send(to, payload)
	case class == LeaseTraffic:
		payload = appendUrgent(nil, payload)
		c.stats.LeaseSentBytes += uint64(len(payload))
		c.cfg.Net.Send(to, class, payload)
	case class == PingTraffic:
		c.stats.LeaseSentBytes += uint64(len(payload))
		c.home.outlet.Send(to, class, payload)
	case class == GossipTraffic:
		c.stats.GossipSentBytes += uint64(len(payload))
		c.home.outlet.Send(to, class, payload)
	}
}
