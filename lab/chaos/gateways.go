package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
)

// GatewayKinds are the faults of a run that has gateways. Their victim is a gateway, and no node.
var GatewayKinds = []*Kind{
	{Name: "gateway-kill", family: "process", About: "SIGKILL for a gateway, again and again",
		reach: nobody, strike: harassGateway(func(_ context.Context, g *node) error { g.Kill(); return nil })},
	{Name: "gateway-restart", family: "process", About: "SIGTERM for a gateway, again and again",
		reach: nobody, strike: harassGateway(func(ctx context.Context, g *node) error { return g.Terminate(ctx) })},
	{Name: "gateway-freeze", family: "process", About: "SIGSTOP for a gateway, for longer than its callers wait",
		reach: nobody, strike: freezeGateway},
}

func (r *run) startGateways(ctx context.Context) (addrs []string, err error) {
	for range r.cfg.Gateways {
		g, err := r.cluster.AddGateway(ctx)
		if err != nil {
			return nil, err
		}
		addrs = append(addrs, g.Addr)
	}
	return addrs, nil
}

// pickGateway returns a gateway that no other fault of the episode has taken, or nil.
func (b *blow) pickGateway() *node {
	for _, g := range b.shuffled(b.cluster.Gateways()) {
		if b.taken[g] == 0 {
			b.taken[g]++
			b.note("%s", g)
			return g
		}
	}
	b.note("no gateway is left")
	return nil
}

// harassGateway stops and starts a gateway several times, since only the few commands that are under
// way at such a moment are put to the test.
func harassGateway(stop func(context.Context, *node) error) func(*blow) error {
	return func(b *blow) error {
		g := b.pickGateway()
		if g == nil {
			return nil
		}
		inForce, heal := context.WithCancel(b.ctx)
		ended := make(chan error, 1)
		go func() {
			var err error
			for err == nil && inForce.Err() == nil {
				err = errors.Join(stop(b.ctx, g), g.Start(b.ctx))
				sleep(inForce, time.Duration(200+b.random.IntN(600))*time.Millisecond)
			}
			ended <- err
		}()
		b.onHeal(func() error {
			heal()
			return <-ended
		})
		return nil
	}
}

// freezeGateway lasts until impatient callers have hung up, and their writes should be past applying.
func freezeGateway(b *blow) error {
	const shortest = 2500 * time.Millisecond
	g := b.pickGateway()
	if g == nil {
		return nil
	}
	g.Freeze()
	began := time.Now()
	b.onHeal(func() error {
		sleep(b.ctx, shortest-time.Since(began))
		g.Thaw()
		return nil
	})
	return nil
}

// awaitGateways returns when every gateway takes a write, with no help but the cluster's return.
func (e *episode) awaitGateways(ctx context.Context) error {
	for _, g := range e.cluster.Gateways() {
		err := devcluster.Until(ctx, 50*time.Millisecond, func() error { return e.load.WriteThrough(g.Addr) })
		if err != nil {
			return fmt.Errorf("%s does not serve: %w", g, err)
		}
	}
	return nil
}
