package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/workload"
)

func TestEveryClockJumpsByAYear(t *testing.T) {
	t.Parallel()
	const year, ttl = 365 * 24 * time.Hour, 10 * time.Minute
	switches := map[string]*fault.Switch{"n0": {}, "n1": {}, "n2": {}}
	c := devtest.Start(t, devcluster.Config{Nodes: len(switches), Ensembles: 4, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		return switches[n.Name].Attach(cmd)
	}})
	ctx := devtest.Context(t)
	cl, err := client.Dial(ctx, client.Options{Addrs: c.Address()})
	devtest.Must(t, err)
	defer cl.Close()
	do := func(args ...string) (reply any) {
		t.Helper()
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() (err error) {
			reply, err = cl.Do(ctx, args...)
			return err
		}))
		return reply
	}
	jump := func(by time.Duration) {
		for _, s := range switches {
			s.Change(func(s *fault.State) { s.WallOffset = by })
		}
	}
	began := time.Now()
	do("SET", "{row}held", "ann", "PX", strconv.FormatInt(ttl.Milliseconds(), 10))
	do("SET", "{row}dated", "ann", "EXAT", strconv.FormatInt(began.Add(ttl).Unix(), 10))
	stillHeld := func(when string) {
		t.Helper()
		left := time.Duration(do("PTTL", "{row}held").(int64)) * time.Millisecond
		if left < ttl-time.Since(began)-time.Millisecond || left > ttl || do("SET", "{row}held", "bob", "NX") != nil {
			t.Fatalf("%s, %v after its start, the hold has %v left", when, time.Since(began), left)
		}
	}
	awaitEnd := func(key string) {
		t.Helper()
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
			if do("GET", key) != nil {
				return fmt.Errorf("%s does not end", key)
			}
			return nil
		}))
	}

	jump(year)
	awaitEnd("{row}dated") // That shows that the fleet has followed its clocks.
	stillHeld("a year ahead")

	// TIME is the fleet's, not that of the machine that answers: here, a gateway's, whose clock is right.
	gateway, err := c.AddGateway(ctx)
	devtest.Must(t, err)
	for _, addr := range []string{gateway.Addr, c.AddressOf(c.Nodes()[0])} {
		rdb := redis.NewClient(&redis.Options{Addr: addr, Dialer: workload.Dial})
		defer rdb.Close()
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
			told, err := rdb.Time(ctx).Result()
			second, scriptErr := rdb.Eval(ctx, "return redis.call('TIME')[1]", nil).Int64()
			if off := max(time.Until(told.Add(-year)).Abs(), time.Until(time.Unix(second, 0).Add(-year)).Abs()); off > time.Minute {
				return errors.Join(err, scriptErr, fmt.Errorf("%s tells a time that is %v from the fleet's", addr, off))
			}
			return nil
		}))
	}

	place, err := c.Locate(ctx, "{row}held")
	devtest.Must(t, err)
	place.Leader.Kill()
	stillHeld("under the next leader")

	devcluster.Kill(c.Nodes()...)
	jump(-year)
	devtest.Must(t, devcluster.StartAll(ctx, c.Nodes()...))
	stillHeld("a year behind, after a power cut")
	do("PEXPIRE", "{row}held", "100")
	awaitEnd("{row}held")
}
