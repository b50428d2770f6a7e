package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// When a node falls silent, the client cannot tell whether the node or the way to it is at fault.
// So it holds a race: the same short conversation on a new connection along the present path, and
// through other nodes. A node that is dead, frozen or overloaded is no quicker through another, and
// then nothing changes. The search for a new leader goes on meanwhile, and does not wait for this.
const (
	// trialPings makes a trial long enough that a lossy path is likely to show it.
	trialPings = 4
	// maxChallengers is how many other paths one race tries, one after another.
	maxChallengers = 4
	// A node's races are at least raceEvery apart. Most brief silences are only a busy machine, so they
	// get a race once in raceEveryIfHeard, unless nothing at all has been heard for a long silence.
	raceEvery        = 250 * time.Millisecond
	raceEveryIfHeard = 10 * time.Second
	// longSilence is a multiple of Options.Quiet.
	longSilence = 4
	// A client leaves a tunnel after trialsToReturn good trials of the direct path in a row.
	trialsToReturn   = 5
	returnTrialEvery = 200 * time.Millisecond
)

// path is one way to a node, with its connections. When a node gets a new path, the calls on the old
// one are treated like those of a leader that has been replaced. So no write is ever sent twice.
type path struct {
	via   *node // whose tunnel it takes, or nil if it is direct
	lanes [lanes]pool
}

// raceState is what decides when a node's next race is held.
type raceState struct {
	heard   atomic.Int64 // the instant of its latest reply, on any connection
	ended   atomic.Int64 // the instant at which the last race ended
	running atomic.Bool
	// The last race was won at wonAt, by a trial that took wonIn.
	wonAt, wonIn atomic.Int64
}

func (r *raceState) noteWinner(t trial, now instant) {
	r.wonIn.Store(int64(t.took))
	r.wonAt.Store(int64(now))
}

// usualTrial returns how long a sound path has lately needed for a trial, or zero. When a machine is
// short of CPU every node seems silent, and races at full speed would take the little that is left.
func (r *raceState) usualTrial(now instant) time.Duration {
	const remembered, longest = 5 * time.Second, 500 * time.Millisecond
	if now-instant(r.wonAt.Load()) > remembered {
		return 0
	}
	return min(time.Duration(r.wonIn.Load()), longest)
}

// suspectPath holds a race for a node that has kept a call waiting, unless it is too soon for that.
func (c *Client) suspectPath(n *node, now instant) {
	pause := raceEveryIfHeard
	if now-instant(n.race.heard.Load()) >= longSilence*c.options.Quiet {
		pause = max(raceEvery, 2*n.race.usualTrial(now))
	}
	ended := instant(n.race.ended.Load())
	tooSoon := ended != 0 && now-ended < pause
	if tooSoon || n.race.running.Swap(true) {
		return
	}
	end := sync.OnceFunc(func() {
		n.race.ended.Store(int64(c.now()))
		n.race.running.Store(false)
	})
	// A trial takes several round trips, which is a long time for a client that is far away or busy.
	// So a race that is still undecided goes on, but no longer holds up the next.
	undecided := time.AfterFunc((maxChallengers+2)*max(2*c.options.Quiet, n.race.usualTrial(now)), end)
	go func() {
		c.race(n)
		undecided.Stop()
		end()
	}()
}

// trial is the result of trying one path.
type trial struct {
	via  *node
	took time.Duration
	err  error
}

func (c *Client) race(n *node) {
	ctx, cancel := context.WithTimeout(c.life, max(giveUpAfter, (maxChallengers+2)*2*c.options.Quiet))
	defer cancel()
	present := n.path.Load()
	defence := make(chan trial, 1)
	go func() { defence <- c.try(ctx, n, present.via) }()

	challenges := make(chan trial, maxChallengers)
	tried := map[*node]bool{n: true, present.via: true}
	defenceFailed := false
	// The present path has a head start, which spares other nodes when it is sound.
	usual := n.race.usualTrial(c.now())
	next := time.After(max(c.options.Quiet/2, usual))
	for started := 0; ; {
		select {
		case <-ctx.Done():
			return
		case t := <-defence:
			if t.err == nil {
				n.race.noteWinner(t, c.now())
				return
			}
			defenceFailed = true
		case <-next:
			via, ok := c.challenger(tried)
			if ok && started < maxChallengers {
				started++
				go func() { challenges <- c.try(ctx, n, via) }()
				next = time.After(max(2*c.options.Quiet, usual))
			}
		case t := <-challenges:
			if t.err != nil {
				continue
			}
			if defenceFailed {
				// The node itself may have been down until just now.
				go func() { defence <- c.try(ctx, n, present.via) }()
			}
			n.race.noteWinner(t, c.now())
			// The slower the trials, the more they differ by chance.
			if !succeedsWithin(defence, max(c.options.Quiet, t.took/2)) {
				c.switchPath(n, present, t)
			}
			return
		}
	}
}

func succeedsWithin(result <-chan trial, limit time.Duration) bool {
	select {
	case t := <-result:
		return t.err == nil
	case <-time.After(limit):
		return false
	}
}

// challenger picks a path that has not been tried: the direct one, which is nil, or else a node that
// the client reaches directly, if possible one that has just answered.
func (c *Client) challenger(tried map[*node]bool) (via *node, ok bool) {
	if !tried[nil] {
		tried[nil] = true
		return nil, true
	}
	var answering, others []*node
	for _, n := range c.allNodes() {
		switch {
		case tried[n] || n.path.Load().via != nil:
		case c.answering(n):
			answering = append(answering, n)
		default:
			others = append(others, n)
		}
	}
	if len(answering) == 0 {
		answering = others
	}
	if len(answering) == 0 {
		return nil, false
	}
	via = answering[rand.IntN(len(answering))]
	tried[via] = true
	return via, true
}

func (c *Client) answering(n *node) bool {
	heard := instant(n.race.heard.Load())
	return heard != 0 && c.now()-heard < c.options.Quiet
}

// try times a login and a few pings on a new connection.
func (c *Client) try(ctx context.Context, n, via *node) trial {
	began := c.now()
	l, err := c.connect(ctx, n, via)
	if err != nil {
		return trial{via: via, err: err}
	}
	defer l.raw.Close()
	defer context.AfterFunc(ctx, func() { l.raw.Close() })()
	for i := 0; i < trialPings && err == nil; i++ {
		_, err = l.ask("", "", "TUTTI.CLOCK")
	}
	return trial{via: via, took: c.now() - began, err: err}
}

// switchPath sends new calls along the winner's path, unless the node has left the old one already.
func (c *Client) switchPath(n *node, old *path, winner trial) {
	next := &path{via: winner.via}
	if !n.path.CompareAndSwap(old, next) {
		return
	}
	c.sweeper.hurry()
	if next.via != nil {
		go c.awaitReturn(n, next, winner.took)
	}
}

// awaitReturn leaves a tunnel when the direct path has kept being about as quick as the tunnel was,
// or when the tunnel has fallen out of use.
func (c *Client) awaitReturn(n *node, detour *path, tunnelTook time.Duration) {
	const unusedAfter = time.Minute
	began := c.now()
	for good := 0; good < trialsToReturn; {
		if !wait.For(c.life, returnTrialEvery) || n.path.Load() != detour {
			return
		}
		if c.now()-max(began, instant(n.race.heard.Load())) >= unusedAfter {
			break
		}
		ctx, cancel := context.WithTimeout(c.life, tunnelTook+c.options.Quiet)
		good++
		if c.try(ctx, n, nil).err != nil {
			good = 0
		}
		cancel()
	}
	c.switchPath(n, detour, trial{})
}
