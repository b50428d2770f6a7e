package streams

import (
	"bytes"
	"context"
	"slices"

	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// XAck serves XACK key group id [id ...]. A pipeline of them shares one write, since many programs send one for each entry.
func (s *Session) XAck(args command.Args) *wire.Error {
	if len(s.acknowledged) > 0 {
		s.writeAcknowledged(s.Connection.Output())
		return nil
	}
	ids, err := parseIDs(args[3:])
	if err != nil {
		return err
	}
	commands := [][]feed.ID{ids}
	for _, next := range s.Connection.Following() {
		ids, err := parseIDs(next[3:])
		if err != nil || !slices.EqualFunc(next[1:3], args[1:3], bytes.Equal) {
			break
		}
		commands = append(commands, ids)
	}
	return s.withGroup(args[1], args[2:3], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		ended, err := group.Acknowledge(ctx, slices.Concat(commands...))
		if err == nil {
			s.acknowledged = countEach(commands, ended)
		}
		return s.writeAcknowledged, err
	})
}

func (s *Session) writeAcknowledged(out *wire.Output) {
	out.Int(int64(s.acknowledged[0]))
	s.acknowledged = s.acknowledged[1:]
}

// countEach counts every id that has ended for the first command that has it.
func countEach(commands [][]feed.ID, ended []feed.ID) []int {
	if len(commands) == 1 {
		return []int{len(ended)}
	}
	counts, uncounted := make([]int, len(commands)), make(map[feed.ID]int, len(ended))
	for _, id := range ended {
		uncounted[id] = 1
	}
	for i, ids := range commands {
		for _, id := range ids {
			counts[i] += uncounted[id]
			delete(uncounted, id)
		}
	}
	return counts
}
