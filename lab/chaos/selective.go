package chaos

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/lab/fault"
)

// These faults spare heartbeats, so the victims look well to their neighbours.

// filter loses some of the messages that the victims send, or receive, or both.
func (b *blow) filter(f fault.Filter, outward, inward bool) error {
	b.note("outward %t, inward %t", outward, inward)
	nodes := b.members()
	return b.toggle(nodes, func(from *node, s *fault.State, on bool) {
		for _, to := range nodes {
			leaves, arrives := outward && b.hit(from), inward && b.hit(to)
			if leaves || arrives {
				s.To[to.Name] = when(on, f)
			}
		}
	})
}

func cutData(b *blow) error {
	way := b.random.IntN(3)
	return b.filter(fault.Filter{Data: true}, way != 0, way != 1)
}

func loseKinds(b *blow) error {
	choices := [][]ensemble.Kind{
		{ensemble.Ack},
		{ensemble.Write, ensemble.Pull},
		{ensemble.Write, ensemble.Seal, ensemble.Release},
		{ensemble.Ack, ensemble.Confirmed, ensemble.Query, ensemble.Release},
	}
	kinds := choices[b.random.IntN(len(choices))]
	b.note("loses %v", kinds)
	return b.filter(fault.Filter{Kinds: kinds}, true, true)
}

// shrinkMTU also writes values that do not fit, since the recorded clients' values all do.
func shrinkMTU(b *blow) error {
	const mtu = 1500
	if err := b.filter(fault.Filter{Over: mtu}, true, b.random.IntN(2) == 0); err != nil {
		return err
	}
	dialling, cancel := context.WithTimeout(b.ctx, time.Second)
	defer cancel()
	writer, err := client.Dial(dialling, client.Options{Addrs: b.address(), Timeout: time.Second})
	if err != nil {
		b.note("no node answers")
		return nil
	}
	ctx, stop := context.WithCancel(b.ctx)
	value := strings.Repeat("x", 2*mtu)
	var wg sync.WaitGroup
	for i := range 64 {
		wg.Go(func() {
			for ctx.Err() == nil {
				_, _ = writer.Do(ctx, "SET", fmt.Sprint("large:", i), value, "PX", "2000")
				sleep(ctx, 300*time.Millisecond)
			}
		})
	}
	b.onHeal(func() error {
		stop()
		wg.Wait()
		return writer.Close()
	})
	return nil
}

// spoilClients puts the links between the victims and the remote Go client into one of the given
// conditions, and also that between the remote stock clients and their gateway. Those clients must get right
// answers or none, the Go client must find a way round, and the others must not notice.
func spoilClients(conditions ...fault.ClientLink) func(*blow) error {
	return func(b *blow) error {
		addrs := []string{b.load.OwnGateway()}
		for _, n := range b.victims {
			addrs = append(addrs, n.Addr)
		}
		for _, addr := range addrs {
			b.relay.Set(addr, conditions[b.random.IntN(len(conditions))])
			b.onHeal(func() error {
				b.relay.Set(addr, fault.ClientLink{})
				return nil
			})
		}
		return nil
	}
}

var (
	held = fault.Link{Held: true}
	// lagging straddles the time that the Go client gives a node to start a write.
	lagging = fault.Link{Delay: 50 * time.Millisecond, Jitter: 400 * time.Millisecond}
)
