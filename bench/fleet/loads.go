package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/bench/stock"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/lab/workload"
)

// shop is the sale of tutti bench for a gateway on loopback, which the Go client does not use.
func shop(ctx context.Context, f *flag.FlagSet) error {
	c := onsale.Defaults()
	f.IntVar(&c.Reads, "reads", c.Reads, "reads a second")
	f.IntVar(&c.Writes, "writes", c.Writes, "compare-and-sets a second")
	f.IntVar(&c.Seats, "seats", c.Seats, "seats, in rows of 30")
	f.DurationVar(&c.Duration, "duration", c.Duration, "length of the sale")
	addrs, err := arguments(f)
	if err != nil {
		return err
	}
	credentials, err := login()
	if err != nil {
		return err
	}
	c.Connect = stock.Rueidis(rueidis.ClientOption{InitAddress: addrs, Password: credentials.Password}, 0, stock.CAS)
	c.Progress = func(elapsed time.Duration, last onsale.Summary) {
		fmt.Printf("%4.0f s: holds %s ms, %d not applied, %d unknown\n", elapsed.Seconds(), quantiles(last.Holds), last.Failed.Count, last.Unknown.Count)
	}
	r, err := onsale.Run(ctx, c)
	if err != nil {
		return err
	}
	r.Print(os.Stdout)
	return r.Err()
}

// mixed is the load of tutti chaos, with baskets, pools and scripts. It cannot log in.
func mixed(ctx context.Context, f *flag.FlagSet) error {
	c := workload.Config{Baskets: true, Seed: rand.Uint64(), Addrs: f.Args}
	f.StringVar(&c.Name, "name", "", "the cluster's name")
	f.IntVar(&c.Ensembles, "ensembles", 4096, "how many the cluster has")
	f.Func("gateway", "also use the gateway at this `address`", func(addr string) error {
		c.Gateways = append(c.Gateways, addr)
		return nil
	})
	length := f.Duration("duration", time.Minute, "how long to send")
	if _, err := arguments(f); err != nil {
		return err
	}
	load, err := workload.Start(ctx, c)
	if err != nil {
		return err
	}
	defer load.Close()
	if !wait.For(ctx, *length) {
		return errors.New("interrupted, so nothing was checked")
	}
	verdicts := load.Audit(ctx)
	for _, v := range verdicts {
		fmt.Printf("%s: %d answers checked, %d violations\n", v.Promise, v.Checked, v.Broken)
	}
	return verdicts.Err()
}
