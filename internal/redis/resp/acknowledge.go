package resp

import (
	"bytes"
	"context"
	"slices"

	"github.com/brightgate/tutti/internal/consumer"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// acknowledgements lets a pipeline of XACKs share one write, since many programs send one for each entry.
type acknowledgements struct {
	// ahead is the requests that have been parsed together.
	ahead []parsed
	// counts has the replies of those that come next, and have been run already.
	counts []int
}

// xack serves XACK key group id [id ...].
func (g *forwarder) xack(args command.Args) *wire.Error {
	if len(g.acks.counts) > 0 {
		g.acks.writeNext(g.conn.out)
		return nil
	}
	ids, err := parseIDs(args[3:])
	if err != nil {
		return err
	}
	commands := append([][]feed.ID{ids}, g.acks.following(g.conn.parsed)...)
	return g.withGroup(args[1], args[2:3], func(ctx context.Context, group *consumer.Group) (func(*wire.Output), error) {
		ended, err := group.Acknowledge(ctx, slices.Concat(commands...))
		if err == nil {
			g.acks.counts = countEach(commands, ended)
		}
		return g.acks.writeNext, err
	})
}

func (a *acknowledgements) writeNext(out *wire.Output) {
	out.Int(int64(a.counts[0]))
	a.counts = a.counts[1:]
}

// following returns the ids of each XACK of the same group that comes straight after one.
func (a *acknowledgements) following(first *parsed) (commands [][]feed.ID) {
	at := 0
	for at < len(a.ahead) && &a.ahead[at] != first {
		at++
	}
	for at++; at < len(a.ahead); at++ {
		next := &a.ahead[at]
		if next.call.Spec != first.call.Spec || !slices.EqualFunc(next.args[1:3], first.args[1:3], bytes.Equal) {
			break
		}
		ids, err := parseIDs(next.args[3:])
		if err != nil {
			break
		}
		commands = append(commands, ids)
	}
	return commands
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
