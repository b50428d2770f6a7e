package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// An address says nothing of who answers there, since it may have passed to another cluster. So every
// connection begins by asking, and only those to the client's own cluster are used.
//
// That cluster can be replaced, by a restore or a new `tutti init`. The client moves to another only if
// no node of its own answers, and most of Options.Addrs lead to the other. The other must also
// have been restored from a backup of its own, or else have taken over most of its addresses.
const (
	// At first the client asks up to firstSample of the given addresses, and waits for most of them to
	// agree: at most firstPatience, or half the time that Dial has left.
	firstSample   = 9
	firstPatience = 500 * time.Millisecond
	// A cluster is taken to be gone when all its nodes have been silent for gonePatience.
	gonePatience = time.Second
	// surveyEvery is the least time between two searches for the cluster.
	surveyEvery = 250 * time.Millisecond
	// patrolEvery is how often the client looks at the given addresses when nothing makes it.
	patrolEvery = 10 * time.Second
)

// identity is a reply to TUTTI.CLUSTER.
type identity struct {
	id string
	// line is shared by a cluster and all that are restored from it, and generation puts those in order.
	line       string
	generation int64
}

func parseIdentity(reply []byte) (identity, error) {
	p := parser{rest: reply}
	p.array(3)
	who := identity{id: string(p.bulk()), line: string(p.bulk()), generation: p.number(':')}
	if p.bad {
		return identity{}, errMalformed
	}
	return who, nil
}

func (i identity) restoredAfter(other identity) bool {
	return i.line == other.line && i.generation > other.generation
}

// home says which cluster a client belongs to. Several clients may share one.
type home struct {
	given   []string
	present atomic.Pointer[identity] // nil at first
	// undecided, unless nil, is why the last attempt to choose the first cluster failed.
	undecided atomic.Pointer[error]
	// judging has a token while somebody decides whether present changes. It also covers the next two.
	judging chan struct{}
	judged  time.Time
	// strangers have been seen running beside the client's cluster, and so never take its place.
	strangers map[identity]bool
	// patrolled is when one of the clients last began a patrol.
	patrolled atomic.Pointer[time.Time]

	mu sync.Mutex
	// members has the address of every node that a map of the present cluster has listed. It is false for
	// those that the latest did not.
	members map[string]bool
}

func newHome(given []string) *home {
	given = slices.Compact(slices.Sorted(slices.Values(given)))
	return &home{given: given, judging: make(chan struct{}, 1), strangers: map[identity]bool{}, members: map[string]bool{}}
}

// noteMembers takes the nodes that a map of the given cluster lists.
func (h *home) noteMembers(of *identity, nodes []*node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.present.Load() != of {
		return
	}
	for addr := range h.members {
		h.members[addr] = false
	}
	for _, n := range nodes {
		h.members[n.addr] = true
	}
}

// hasLeft reports whether the address is that of a removed node. Whatever answers there now has no say.
func (h *home) hasLeft(addr string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	member, once := h.members[addr]
	return once && !member
}

func (h *home) isMember(addr string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.members[addr]
}

// addrs returns the given addresses and those of the members.
func (h *home) addrs() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	addrs := slices.Clone(h.given)
	for addr, member := range h.members {
		if _, given := slices.BinarySearch(h.given, addr); member && !given {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (h *home) settle(on identity) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.present.Store(&on)
	clear(h.members)
}

// admit returns nil if a new link leads to the client's cluster, which it may first have to choose.
func (c *Client) admit(ctx context.Context, n *node, l *link) error {
	if present := c.home.present.Load(); present != nil && *present == l.cluster && present == c.cluster.Load() {
		return nil
	}
	if err := c.judge(ctx, n, l); err != nil {
		return err
	}
	present := c.home.present.Load()
	if *present != l.cluster {
		return fmt.Errorf("it belongs to cluster %s, not to %s; if that has replaced this one for good, start the client or gateway again", l.cluster.id, present.id)
	}
	if err := c.poller.follow(present, l); err != nil {
		return err
	}
	// The reading that came with the login has grown old meanwhile.
	reply, err := l.ask("", "", "TUTTI.CLOCK")
	if err == nil {
		l.clock, err = parseClock(reply)
	}
	return err
}

// judge decides which cluster is the client's, now that a node has said which it belongs to.
func (c *Client) judge(ctx context.Context, n *node, l *link) error {
	h, met := c.home, l.cluster
	select {
	case h.judging <- struct{}{}:
		defer func() { <-h.judging }()
	case <-ctx.Done():
		return errSilent
	}
	present := h.present.Load()
	if present == nil {
		err := c.chooseFirst(n, l)
		// An attempt that Dial's deadline has cut short says less than the one before it.
		if err != nil && (h.undecided.Load() == nil || c.dialBy-c.now() >= 2*firstPatience) {
			h.undecided.Store(&err)
		}
		return err
	}
	if *present != met && !h.strangers[met] && !present.restoredAfter(met) && time.Since(h.judged) >= surveyEvery {
		if c.isReplaced(*present, met) {
			h.settle(met)
		}
		h.judged = time.Now()
	}
	return nil
}

// chooseFirst settles on the cluster to which most of the given addresses that answer lead. It must also
// account for most of all that were asked, or else it may be a stranger while the right one is down.
func (c *Client) chooseFirst(n *node, l *link) error {
	met := l.cluster
	silent := slices.DeleteFunc(slices.Clone(c.home.given), func(addr string) bool { return addr == n.addr })
	rand.Shuffle(len(silent), func(i, j int) { silent[i], silent[j] = silent[j], silent[i] })
	silent = silent[:min(len(silent), firstSample-1)]
	at, asked := map[identity][]string{met: {n.addr}}, 1+len(silent)
	patience := min(firstPatience, (c.dialBy-c.now())/2)
	c.survey(slices.Clone(silent), patience, func(addr string, who identity) (more bool) {
		at[who] = append(at[who], addr)
		silent = slices.DeleteFunc(silent, func(other string) bool { return other == addr })
		return 2*len(at[who]) <= asked
	})
	backing := len(at[met])
	if 2*backing <= asked-len(silent) {
		return fmt.Errorf("the addresses lead to different clusters, %v: give those of one only", slices.Collect(maps.Values(at)))
	}
	needed := asked/2 + 1
	if backing < needed {
		reply, err := l.ask("", "", "TUTTI.MAP")
		if err != nil {
			return err
		}
		if backing+c.countListed(silent, DecodeReply(reply)) < needed {
			return fmt.Errorf("%v do not answer or refuse the login, and the cluster at %v does not know enough of them, so it may be another: start them, or leave them out if they are gone", silent, at[met])
		}
	}
	for who := range at {
		c.home.strangers[who] = who != met
	}
	c.home.settle(met)
	return nil
}

// countListed returns how many of the addresses a reply to TUTTI.MAP lists, perhaps by another name.
func (c *Client) countListed(addrs []string, reply any) (count int) {
	ctx, cancel := context.WithTimeout(c.life, firstPatience)
	defer cancel()
	resolve := func(addr string) []string {
		if c.customDial {
			return nil // It may mean something else by a name.
		}
		host, port, _ := net.SplitHostPort(addr)
		found, _ := net.DefaultResolver.LookupHost(ctx, host)
		for i := range found {
			found[i] = net.JoinHostPort(found[i], port)
		}
		return found
	}
	listed := map[string]bool{}
	if parts, _ := reply.([]any); len(parts) > 1 {
		members, _ := parts[1].([]any)
		for _, member := range members {
			if addr, ok := member.(string); ok {
				listed[addr] = true
			}
		}
	}
	resolved := sync.OnceValue(func() (all []string) {
		for addr := range listed {
			all = append(all, resolve(addr)...)
		}
		return all
	})
	isMember := func(addr string) bool { return slices.Contains(resolved(), addr) }
	for _, addr := range addrs {
		if listed[addr] || slices.ContainsFunc(resolve(addr), isMember) {
			count++
		}
	}
	return count
}

// isReplaced asks every address of the present cluster whether the newcomer has taken its place.
func (c *Client) isReplaced(present, newcomer identity) bool {
	h := c.home
	addrs := h.addrs()
	taken, takenGiven := 0, 0
	refusers := c.survey(addrs, gonePatience, func(addr string, who identity) (more bool) {
		if who == present {
			h.strangers[newcomer] = true
		} else if who == newcomer && !h.hasLeft(addr) {
			taken++
			if slices.Contains(h.given, addr) {
				takenGiven++
			}
		}
		return who != present
	})
	if slices.ContainsFunc(refusers, func(addr string) bool { return !h.hasLeft(addr) }) {
		return false // Something runs there, and it may be the present cluster.
	}
	// Any one address may be stale, and a client that has had no trouble has fetched no map that says so.
	pointedAt := 2*takenGiven > len(h.given)
	return !c.closed() && !h.strangers[newcomer] && pointedAt && (newcomer.restoredAfter(present) || 2*taken > len(addrs))
}

// patrol runs until the client is closed. A client that has no trouble opens no connection and fetches no map. It
// would then first hear that its addresses have passed to a rehearsal of a restore when its own cluster is
// silent, which is too late to tell that from a real one.
func (c *Client) patrol() {
	for wait.For(c.life, patrolEvery) {
		last := c.home.patrolled.Load()
		if (last == nil || time.Since(*last) >= patrolEvery/2) && c.home.patrolled.CompareAndSwap(last, new(time.Now())) {
			c.lookAround()
		}
	}
}

// lookAround notes which clusters run beside the client's at the given addresses, and which of those addresses have left it.
func (c *Client) lookAround() {
	h, present := c.home, c.home.present.Load()
	sample := slices.Clone(h.given)
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	sample = sample[:min(len(sample), firstSample)]
	var others []identity
	own := 0
	c.survey(sample, gonePatience, func(addr string, who identity) (more bool) {
		if who != *present {
			others = append(others, who)
		} else if !h.hasLeft(addr) { // or else a new node has joined there, which a map will show
			own++
		}
		return true
	})
	if own == len(sample) {
		return
	}
	// Only an answer that comes after the others' shows that the clusters ran side by side.
	members := h.addrs()
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	var witness *node
	c.survey(members[:min(len(members), firstSample)], gonePatience, func(addr string, who identity) (more bool) {
		if who == *present {
			witness = c.node(addr)
		}
		return witness == nil
	})
	if witness == nil {
		return
	}
	c.poller.refresh(witness)
	select {
	case h.judging <- struct{}{}:
		defer func() { <-h.judging }()
	case <-c.life.Done():
		return
	}
	if h.present.Load() == present {
		for _, who := range others {
			h.strangers[who] = true
		}
	}
}

// survey asks all the addresses at once which cluster they belong to, and reports those that answer in time.
// It returns those that would not say, as when the password is wrong.
func (c *Client) survey(addrs []string, patience time.Duration, report func(addr string, who identity) (more bool)) (refusers []string) {
	ctx, cancel := context.WithTimeout(c.life, patience)
	defer cancel()
	type answer struct {
		addr string
		link *link
		err  error
	}
	answers := make(chan answer, len(addrs))
	for _, addr := range addrs {
		go func() {
			l, err := c.login(ctx, c.node(addr), nil, nil)
			if err == nil {
				l.raw.Close()
			}
			answers <- answer{addr, l, err}
		}()
	}
	for range addrs {
		select {
		case a := <-answers:
			// A node that is starting, or has yet to join any cluster, counts as down.
			if refusal, ok := errors.AsType[ServerError](a.err); ok && !refusal.passing() || incurable(a.err) {
				refusers = append(refusers, a.addr)
			}
			if a.err == nil && !report(a.addr, a.link.cluster) {
				return refusers
			}
		case <-ctx.Done():
			return refusers
		}
	}
	return refusers
}

// follow makes a cluster the client's, given a link to one of its nodes. Nothing that was learned from an
// earlier cluster is kept: not its routes, whose epochs mean nothing now, nor its connections.
func (p *poller) follow(cluster *identity, l *link) error {
	c := p.client
	if c.cluster.CompareAndSwap(nil, cluster) || c.cluster.Load() == cluster {
		return nil
	}
	reply, err := l.ask("", "", "TUTTI.MAP")
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	_, members, table, err := p.parseMap(DecodeReply(reply))
	earlier := c.cluster.Load()
	switch {
	case err != nil:
		return err
	case c.home.present.Load() != cluster:
		return errors.New("the cluster has been replaced once more")
	case earlier == cluster:
		return nil
	}
	// After a restore versions go on rising, so a watch can go on too if its ensembles are the same.
	if known := c.routes.Load(); known == nil || len(*known) != len(table) || !cluster.restoredAfter(*earlier) {
		c.breaks.Add(1)
	}
	p.moves++
	clear(p.doubted)
	for _, n := range c.allNodes() {
		n.poll.etag = ""
		n.path.Store(new(path))
	}
	c.routes.Store(&table)
	c.cluster.Store(cluster)
	c.home.noteMembers(cluster, members)
	p.settleDial(nil)
	c.sweeper.hurry()
	return nil
}
