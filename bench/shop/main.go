// Command shop sells whole orders as a shop would, and checks every answer. bench/README.md describes the sale.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/brightgate/tutti/bench/cores"
)

type options struct {
	tutti, devArgs, dir, relay string
	clients, rates, layout     string
	parts, feed, home, crowd   string
	gateway, addr, trace       string
	sellers, listen            string
	even, sellOut              bool
	nodes, port, seats         int
	length, settle             time.Duration
	serverCores, loadCores     cores.Set
	watch, turnAway, asJSON    bool
	// team is nil unless sellers are named.
	team sellers
}

// grace is how long the last requests have to be answered. A client whose hold p99 passes hopeless gets no higher rate.
const grace, hopeless = 10 * time.Second, 500 * time.Millisecond

func main() {
	o := new(options)
	o.serverCores, o.loadCores = cores.Halves()
	flag.StringVar(&o.tutti, "tutti", "tutti", "the `binary` to measure; with a stock client, it may be of any release")
	flag.StringVar(&o.devArgs, "dev", "", "more `arguments` for tutti dev")
	flag.StringVar(&o.dir, "dir", os.TempDir(), "where the nodes keep their data; it must be on a real disk")
	flag.StringVar(&o.relay, "relay", "shop/relay.js", "the `path` of relay.js, beside which npm has installed ioredis")
	flag.StringVar(&o.clients, "clients", "go,rueidis,rueidis-pool,ioredis", "the clients to try, each on a new cluster")
	flag.StringVar(&o.rates, "rates", "200,2000,5000,10000,20000", "orders a second that are offered, in turn")
	flag.IntVar(&o.nodes, "nodes", 5, "how many nodes")
	flag.IntVar(&o.port, "port", 12000, "the gateway's port, which the nodes' follow")
	flag.DurationVar(&o.length, "duration", 10*time.Second, "for how long orders arrive")
	flag.DurationVar(&o.settle, "settle", 8*time.Second, "how long a new cluster has to even out its leaders")
	flag.Var(&o.serverCores, "server-cpus", "cores for the nodes and the gateway, such as 0-15")
	flag.Var(&o.loadCores, "load-cpus", "cores for the shop")
	flag.BoolVar(&o.watch, "watch", true, "have a seat map follow the sale")
	flag.StringVar(&o.feed, "feed", "", "have a feed record the sale's `seats or all` its keys, and one consumer read that")
	flag.StringVar(&o.home, "home", "own", "give each request key its `own or pool` tag")
	flag.StringVar(&o.crowd, "crowd", "season", "sell to the fans of a `season or arena`")
	flag.BoolVar(&o.even, "even", false, "make all shows equally popular, so that no pool is hot")
	flag.BoolVar(&o.sellOut, "sell-out", true, "have the hottest show sell out at about half time")
	flag.BoolVar(&o.turnAway, "turn-away", false, "have a fan leave if her hold is not applied, as in an overload, and try every rate")
	flag.BoolVar(&o.asJSON, "json", false, "print each result as a line of JSON")
	flag.StringVar(&o.layout, "bad-day", "", "play the bad day instead, with zones that are `near or far`; it needs root")
	flag.StringVar(&o.parts, "parts", allParts, "the parts of the bad day to play, in turn")
	flag.IntVar(&o.seats, "seats", 12_000_000, "how many seats the bad day's fleet has sold before")
	flag.StringVar(&o.gateway, "gateway", "", "start no cluster, but use the one behind the gateway at this `address`")
	flag.StringVar(&o.addr, "addr", "", "with -gateway, the cluster's own `address`, for the client go")
	flag.StringVar(&o.sellers, "sellers", "", "with -gateway, have the sellers at these comma-separated `addresses` send the orders")
	flag.StringVar(&o.listen, "listen", "", "with -gateway, be a seller at this `address`, which is open to all, for one run of -sellers")
	flag.StringVar(&o.trace, "trace", "", "add a line to this `file` for each hold that this process sends")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := o.run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "shop:", err)
		os.Exit(1)
	}
}

func (o *options) run(ctx context.Context) (err error) {
	switch {
	case o.home != "own" && o.home != "pool":
		return errors.New("-home must be own or pool")
	case crowds[o.crowd] == crowd{}:
		return errors.New("-crowd must be season or arena")
	case o.gateway == "" && o.sellers+o.listen+o.addr != "":
		return errors.New("-sellers, -listen and -addr need -gateway")
	case o.gateway != "" && o.layout != "":
		return errors.New("the bad day starts a cluster of its own, so it takes no -gateway")
	case o.gateway == "":
		err = o.loadCores.PinSelf()
	case o.sellers != "":
		o.team, err = dialSellers(ctx, strings.Split(o.sellers, ","))
	case o.listen != "":
		return o.sellForOffice(ctx)
	}
	if err == nil && o.layout != "" {
		return o.badDay(ctx)
	}
	for name := range strings.SplitSeq(o.clients, ",") {
		if err == nil {
			err = o.try(ctx, name)
		}
	}
	return err
}

// try has one client sell at each rate.
func (o *options) try(ctx context.Context, name string) error {
	if dialers[name] == nil {
		return fmt.Errorf("there is no client %q, but only %v", name, slices.Sorted(maps.Keys(dialers)))
	}
	c, err := startCluster(ctx, o)
	if err != nil {
		return err
	}
	defer c.stop()
	for text := range strings.SplitSeq(o.rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil || rate < 1 {
			return fmt.Errorf("%q is not a number of orders a second", text)
		}
		r, err := o.sell(ctx, c, name, rate, nil)
		switch {
		case r.Client == "": // The sale never began.
		case o.asJSON:
			json.NewEncoder(os.Stdout).Encode(r)
		default:
			fmt.Println(r)
		}
		if err != nil {
			return fmt.Errorf("%s at %d a second: %w", name, rate, err)
		}
		if !o.turnAway && (r.Unanswered > 0 || r.HoldP99 > float64(hopeless.Milliseconds())) {
			break
		}
	}
	return nil
}

// sell holds one sale on fresh keys, and audits it. It calls atOpening as that begins, unless that is nil.
func (o *options) sell(ctx context.Context, c *cluster, name string, rate int, atOpening func()) (r report, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	office, err := c.dialOffice()
	if err != nil {
		return r, err
	}
	defer office.Close()
	terms := Terms{Seed: rand.Uint64(), Rate: rate, Length: o.length, Even: o.even, SellOut: o.sellOut, TurnAway: o.turnAway, AtPool: o.home == "pool", Crowd: o.crowd}
	s := terms.newSale()
	for show, capacity := range s.capacities {
		if err := office.Do(ctx, office.B().Arbitrary("POOL.SET", s.pool(show), strconv.Itoa(capacity)).Build()).Error(); err != nil {
			return r, err
		}
	}
	seats := &seatMap{ensembles: map[int]map[string]string{}}
	if o.watch {
		go seats.follow(ctx, office, s.name+":seat:")
		if _, err := seats.current(ctx); err != nil {
			return r, err
		}
	}
	var recorded *feedCopy
	if o.feed != "" {
		if recorded, err = o.startFeed(ctx, c, s.name); err != nil {
			return r, err
		}
	}

	selling, closeDoors := context.WithTimeout(ctx, o.length+grace)
	defer closeDoors()
	if o.team != nil {
		err = o.team.prepare(terms, name)
	} else {
		err = s.connect(selling, c, name)
	}
	if err != nil {
		return r, err
	}
	seats.takeAges()
	before, sentBefore := c.busy(), c.sent()
	if atOpening != nil {
		atOpening()
	}
	if o.team != nil {
		err = o.team.play(s, o.length)
	} else {
		s.run(selling, time.Now())
		err = s.trace(o.trace)
	}
	if err != nil {
		return r, err
	}
	r = s.report(o.length, c.busy()-before)
	r.noteSent(sentBefore, c.sent(), len(s.orders))
	r.Client, r.Offered, r.MapAgeP99 = name, rate, quantile(seats.takeAges(), 0.99)

	// A request in doubt may still apply for a moment, and its hold must end too.
	closeDoors()
	wait := holdTime + lateness
	if r.Unanswered > 0 {
		wait += 2 * time.Second
	}
	sleep(ctx, wait)
	s.allowForSkew()
	present, err := s.audit(ctx, office)
	if err == nil && recorded != nil {
		err = recorded.finish(ctx, present, &r)
	}
	if err != nil || !o.watch {
		return r, err
	}
	shown, err := seats.current(ctx)
	if err == nil && !maps.Equal(shown, present) {
		err = fmt.Errorf("the seat map has %d seats, and differs from the %d that the cluster has", len(shown), len(present))
	}
	return r, errors.Join(err, ctx.Err())
}
