package gateway

import (
	"slices"

	"github.com/brightgate/tutti/internal/redis/resp"
)

// A mirror's subscribers share the messages that they are waiting for, and each pays for its part. So when many are
// behind together, as they are whenever the gateway is slow, they take no more memory than one would, and none is cut off for it.
// All of this is under the mirror's lock.

const (
	// A block is full at either of these. A packet has no more messages, so a connection need not borrow for one.
	blockMessages, blockBytes = 128, 64 << 10
	// messageOverhead is what a message's place in a block takes, and runOverhead a run's place in a backlog.
	messageOverhead, runOverhead = 96, 96
)

// A block is some messages in a row. All of them stay in memory while any run refers to it.
type block struct {
	messages    []resp.Message
	bytes, runs int
}

// add returns a run of just the new message. It is told what to charge for the message's pieces.
func (s *block) add(message resp.Message, piecesBytes int) run {
	bytes := piecesBytes + len(message.Head) + messageOverhead
	s.messages, s.bytes = append(s.messages, message), s.bytes+bytes
	// No message counts for more than half, or the largest write could never be sent.
	return run{block: s, from: len(s.messages) - 1, to: len(s.messages), lag: min(bytes, maxBehind/2), cost: bytes}
}

func (s *block) isFull() bool { return len(s.messages) >= blockMessages || s.bytes >= blockBytes }

// A run is a stretch of a block. Its lag counts towards maxBehind, and its cost is its part of the block's bytes.
type run struct {
	block               *block
	from, to, lag, cost int
}

// A backlog is the messages that one subscriber has yet to be sent, with the sums of their runs.
type backlog struct {
	runs      []run
	lag, cost int
	// fixed counts the first runs, which are about to be sent, and so may not grow.
	fixed int
}

func (b *backlog) add(r run) {
	b.lag, b.cost = b.lag+r.lag, b.cost+r.cost
	if len(b.runs) > b.fixed {
		if last := &b.runs[len(b.runs)-1]; last.block == r.block && last.to == r.from {
			last.to, last.lag, last.cost = r.to, last.lag+r.lag, last.cost+r.cost
			return
		}
	}
	r.block.runs++
	b.runs = append(b.runs, r)
}

func (b *backlog) memory() int { return b.cost + len(b.runs)*runOverhead }

// recount takes over the parts of subscribers that have since gone ahead.
func (b *backlog) recount() {
	b.cost = 0
	for i := range b.runs {
		r := &b.runs[i]
		r.cost = partOf(r.block.bytes, r.block.runs)
		b.cost += r.cost
	}
}

func partOf(bytes, payers int) int { return (bytes + payers - 1) / payers }

// packet returns the messages of the first few fixed runs, and how many runs those are.
func (b *backlog) packet() (messages []resp.Message, runs int) {
	for _, r := range b.runs[:b.fixed] {
		more := slices.Clip(r.block.messages[r.from:r.to])
		switch {
		case runs == 0:
			messages = more
		case len(messages)+len(more) <= blockMessages:
			messages = append(messages, more...)
		default:
			return messages, runs
		}
		runs++
	}
	return messages, runs
}

// drop lets go of the first runs.
func (b *backlog) drop(runs int) {
	for _, r := range b.runs[:runs] {
		r.block.runs--
		b.lag, b.cost = b.lag-r.lag, b.cost-r.cost
	}
	clear(b.runs[:runs])
	b.runs, b.fixed = b.runs[runs:], max(b.fixed-runs, 0)
}

// Different mirrors share nothing, so one burst of changes could fill the memory before anybody has had the time to show
// that it reads. Beyond mostBacklogs, a mirror therefore leaves further changes with the nodes until its quickest subscriber has caught up.
// A lone subscriber is cut off before that, at maxBehind.
const mostBacklogs = maxBehind * 5 / 4

// counting returns a subscriber's borrow that also keeps the sum of the backlogs.
func (all *mirrors) counting(borrow func(bytes int) bool) func(bytes int) bool {
	borrowed := 0
	return func(bytes int) bool {
		if !borrow(bytes) {
			return false
		}
		all.backlogs.Add(int64(bytes - borrowed))
		borrowed = bytes
		return true
	}
}

// outrunsSubscribers reports whether memory is short, and each of them is behind by more than the mirror's part of it.
func (m *mirror) outrunsSubscribers() bool {
	if m.all.backlogs.Load() <= mostBacklogs {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for s := range m.subscribers {
		if !s.over && int64(s.backlog.lag) <= mostBacklogs/m.all.running.Load() {
			return false
		}
	}
	return true
}
