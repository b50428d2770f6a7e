package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/redis/rueidis"
)

// sellBesideARival has another seller fill its quota through the same gateways, and go on writing as fast as it is answered.
func (d *day) sellBesideARival(ctx context.Context) error {
	if d.calm.Client == "" {
		return errors.New("the part rival must follow the part calm")
	}
	password, err := d.operate(ctx, "user", "add", "rival", "--role", "write", "--prefix", "rival:", "--max-memory", "4MiB", "--max-writes", "2000")
	if err != nil {
		return err
	}
	var rivals []rueidis.Client
	for _, gateway := range d.gateways {
		rival, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{gateway}, Username: "rival", Password: strings.TrimSpace(password)})
		if err != nil {
			return err
		}
		defer rival.Close()
		rivals = append(rivals, rival)
	}
	var f flood
	r, err := d.sell(ctx, d.rates[0], func() {
		for _, rival := range rivals {
			f.senders.Go(func() {
				flooding, stop := context.WithTimeout(ctx, d.options.length)
				defer stop()
				f.send(flooding, rival)
			})
		}
	})
	if f.senders.Wait(); err == nil {
		full := r.errorsWith("OOM")
		d.judge("a seller floods, and fills its quota", full+r.Unanswered == 0 && r.HoldP99 <= 2*d.calm.HoldP99 && f.full.Load() > 0,
			"the others get %d OOM, and a p99 of %.0f ms, of %.0f; of its %d writes, %d get OOM", full, r.HoldP99, 2*d.calm.HoldP99, f.sent.Load(), f.full.Load())
	}
	return err
}

// A flood counts its writes, and those that found no room.
type flood struct {
	senders    sync.WaitGroup
	sent, full atomic.Int64
}

func (f *flood) send(ctx context.Context, c rueidis.Client) {
	const depth = 1000
	value := strings.Repeat("x", 1000)
	for ctx.Err() == nil {
		writes := make(rueidis.Commands, depth)
		for i := range writes {
			writes[i] = c.B().Set().Key(fmt.Sprint("rival:", rand.Uint64())).Value(value).Build()
		}
		for _, reply := range c.DoMulti(ctx, writes...) {
			if err := reply.Error(); err != nil && strings.HasPrefix(err.Error(), "OOM") {
				f.full.Add(1)
			}
		}
		f.sent.Add(depth)
	}
}
