package client

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

const (
	pollTimeout = time.Second
	// An election is over within patience. A search that lasts longer accepts any node's claim to lead.
	patience = 2 * time.Second
	// After that, a search costs searchPrice. At any time, an answer costs delayPrice times as long as it was late by more
	// than usualDelay. That is divided among each callsPerShare calls at stake, so a client with thousands is not slowed.
	searchPrice                           = 50 * time.Millisecond
	usualDelay, delayPrice, callsPerShare = 5 * time.Millisecond, 40, 50
	longestSearchRest                     = time.Second
	// One new leader usually means many, each known at first only to its own peers. So for eagerFor
	// after a map has brought news, a round asks about fanOut ensembles instead of one. News that
	// goes on for longer than mostEager comes from a busy cluster, which must not be hurried.
	fanOut    = 4
	eagerFor  = 100 * time.Millisecond
	mostEager = 200 * time.Millisecond
	// A connection that has been stalled for less than briefStall is most likely just busy.
	briefStall = 50 * time.Millisecond
	// A client asks for the map every refreshEvery, and after refreshesPerGuide asks another node, since its own may be cut off.
	refreshEvery, refreshesPerGuide = time.Second, 60
)

var errNoEnsembles = errors.New("the cluster has no ensembles yet: has `tutti init` been run?")

// poller keeps the routes up to date. However many calls are in trouble, each round it asks for only
// a few maps: from nodes that MOVED named, and from peers of ensembles whose leaders fail to serve.
// Peers know their leader first-hand, even while the root is down.
type poller struct {
	client *Client
	first  chan error // the fate of Dial

	mu         sync.Mutex     // taken after a conn's
	named      map[*node]bool // by MOVED, and not asked since
	wanted     []lead
	leads      int          // offered since the last round; wanted is a fair pick of them
	eagerUntil atomic.Int64 // an instant
	// firstNews and lastNews are the ends of the latest run of maps that changed the routes.
	firstNews, lastNews instant
	doubted             map[int]bool // ensembles whose route is known to be wrong, whatever its epoch
	guide               *node        // tells who an ensemble's peers are
	searches            budget
	electingUntil       instant       // when patience ends for the latest trouble
	shares              time.Duration // of the latest round; at least 1
	err                 error
	refusals            map[*node]error // of the name, the release, the credentials or the certificate, during Dial
}

// lead is a slot whose leader is sought, and the node that failed to serve it.
type lead struct {
	slot    int
	suspect *node
}

// pollState is the poller's part of a node, under the poller's lock.
type pollState struct {
	asked    instant // when the one outstanding question was put, or zero
	etag     string
	quickest time.Duration // of its answers, or zero
}

func (p *poller) init(c *Client) {
	p.client, p.first, p.doubted = c, make(chan error, 1), map[int]bool{}
	p.shares = 1
	p.named, p.refusals = map[*node]bool{}, map[*node]error{}
}

func (p *poller) lastError() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.client.routes.Load() == nil {
		for _, err := range p.refusals {
			return err // That says more than the silence of the rest.
		}
	}
	return p.err
}

func (p *poller) redirected(slot int, to *node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.named[to] = true
	p.doubted[p.client.routes.Load().ensemble(slot)] = true
	p.client.sweeper.wake()
}

// ping has a node say something, unless it owes an answer already.
func (p *poller) ping(n *node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n.poll.asked == 0 {
		p.client.sweeper.resend(p.ask(n, nil, "TUTTI.CLOCK"))
	}
}

func (p *poller) stalled(slot int, suspect *node, since time.Duration) {
	p.search(slot, suspect)
	if since > patience {
		p.doubt(slot)
	} else if since >= briefStall {
		// Trouble that has lasted elsewhere must not slow the search for this leader.
		p.mu.Lock()
		defer p.mu.Unlock()
		p.electingUntil = max(p.electingUntil, p.client.now()-since+patience)
	}
}

// breadth returns how many ensembles a round asks about.
func (p *poller) breadth(now instant) int {
	if now < instant(p.eagerUntil.Load()) {
		return fanOut
	}
	return 1
}

func (p *poller) doubt(slot int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doubted[p.client.routes.Load().ensemble(slot)] = true
}

func (p *poller) search(slot int, suspect *node) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leads++
	if len(p.wanted) < fanOut {
		p.wanted = append(p.wanted, lead{slot, suspect})
	} else if i := rand.IntN(p.leads); i < fanOut {
		p.wanted[i] = lead{slot, suspect}
	}
}

// round asks this tick's questions, and reports whether the client still lacks its first map.
func (p *poller) round(b *batch, calls int) (dialling bool) {
	dialling = p.client.routes.Load() == nil
	p.mu.Lock()
	p.shares = time.Duration(1 + calls/callsPerShare)
	var questions []*Call
	for n := range p.named {
		if n.poll.asked == 0 && len(questions) < p.breadth(b.now) {
			questions = append(questions, p.askMap(n, true))
			delete(p.named, n)
		}
	}
	if dialling && p.searchDue(b.now) {
		if guide := p.pickGuide(b.now, nil); guide != nil {
			questions = append(questions, p.askMap(guide, true))
			p.guide = nil
		}
	} else if p.leads > 0 && p.searchDue(b.now) {
		rand.Shuffle(len(p.wanted), func(i, j int) { p.wanted[i], p.wanted[j] = p.wanted[j], p.wanted[i] })
		wanted := p.wanted[:min(len(p.wanted), p.breadth(b.now))]
		if guide := p.pickGuide(b.now, wanted[0].suspect); guide != nil {
			for _, l := range wanted {
				questions = append(questions, p.askPeers(guide, l))
			}
		}
	}
	p.leads = 0
	p.wanted = p.wanted[:0]
	p.mu.Unlock()
	for _, q := range questions {
		b.dispatch(q)
	}
	return dialling
}

// followMembers keeps the list of nodes up to date until the client is closed. If only calls did that, every
// machine that an idle client knows could be replaced, and it would never find the cluster again.
func (p *poller) followMembers() {
	c := p.client
	var guide *node
	for round := 1; wait.For(c.life, jittered(refreshEvery)); round++ {
		if c.crowded(c.now()) {
			continue
		}
		members := slices.DeleteFunc(slices.Clone(c.allNodes()), func(n *node) bool { return c.home.hasLeft(n.addr) })
		for _, n := range members {
			c.home.expect(n.addr)
		}
		p.mu.Lock()
		if round%refreshesPerGuide == 0 || !slices.Contains(members, p.guide) {
			p.guide = pick(members, guide)
		}
		var question *Call
		if guide = p.guide; guide != nil && guide.poll.asked == 0 {
			question = p.askMap(guide, false)
		}
		p.mu.Unlock()
		if question != nil {
			c.Start(question)
		}
	}
}

// searchDue reports whether a search may be made, and pays for it.
func (p *poller) searchDue(now instant) bool {
	switch {
	case p.searches.left(now) <= 0:
		return false
	case p.client.crowded(now):
		p.searches.spend(now, savings/p.shares, longestSearchRest/p.shares)
	case now > p.electingUntil && now-p.lastNews >= eagerFor:
		p.searches.spend(now, searchPrice, longestSearchRest)
	}
	return true
}

// pickGuide keeps to one node while it answers promptly, and returns nil if its answer is still
// awaited. It is quick to change to a node that it has asked before, and slower to dial another.
func (p *poller) pickGuide(now instant, suspect *node) *node {
	g := p.guide
	usable := g != nil && g != suspect
	if usable && g.poll.asked == 0 {
		return g
	}
	if usable && now-g.poll.asked < tick {
		return nil
	}
	candidates := p.client.allNodes()
	if len(p.refusals) > 0 && p.client.routes.Load() == nil {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(n *node) bool { return p.refusals[n] != nil })
	}
	if usable && now-g.poll.asked < p.client.options.Quiet {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(n *node) bool { return n.poll.etag == "" || n == suspect })
	}
	next := pick(candidates, suspect)
	if next != nil {
		p.guide = next
	}
	return next
}

// pick returns at random a node that owes no answer, the suspect only if there is no other.
func pick(nodes []*node, suspect *node) (picked *node) {
	seen := 0
	for _, n := range nodes {
		switch {
		case n.poll.asked != 0:
		case n != suspect:
			if seen++; rand.IntN(seen) == 0 {
				picked = n
			}
		case picked == nil:
			picked = n
		}
	}
	return picked
}

// ask prepares a question. Its handler runs under the lock, and may return a further question. A ping has none.
func (p *poller) ask(n *node, handle func(reply any) (*Call, error), args ...string) *Call {
	now := p.client.now()
	n.poll.asked = max(now, 1)
	q := &Call{Done: func(q *Call) {
		p.mu.Lock()
		if q.Err == nil && handle != nil {
			took := max(p.client.now()-now, 1)
			n.poll.quickest = min(cmp.Or(n.poll.quickest, took), took)
			price := min(delayPrice*max(took-n.poll.quickest-usualDelay, 0), longestSearchRest)
			p.searches.spend(now+took, price/p.shares, longestSearchRest)
		}
		n.poll.asked = 0
		var next *Call
		err := q.Err
		if err == nil && handle != nil {
			next, err = handle(q.Reply)
		}
		if err != nil {
			p.failed(n, err)
		}
		p.mu.Unlock()
		if next != nil {
			p.client.Start(next)
		}
	}}
	q.Do(args...)
	q.kind, q.pinned, q.Timeout = kindPoll, n, pollTimeout
	q.begin(now + pollTimeout)
	return q
}

func (p *poller) failed(n *node, err error) {
	if p.err = err; p.guide == n {
		p.guide = nil
	}
	refusal, answered := errors.AsType[ServerError](err)
	if !incurable(err) && !refusal.mismatch() || p.client.routes.Load() != nil {
		return
	}
	// A node judges the password only once it has accepted the name, so it speaks for the cluster. Any other
	// refusal may come from an address that has passed to another.
	p.refusals[n] = err
	nodes, enough := len(p.client.allNodes()), 1
	if refusal.Code() == "WRONGPASS" && p.client.options.User != "" {
		// A node that is cut off may not have heard of a new user. Each that is asked costs a handshake.
		enough = min((nodes+1)/2, 3)
	}
	if answered && !refusal.mismatch() && len(p.refusals) >= enough || len(p.refusals) == nodes {
		p.settleDial(err)
	}
}

func (p *poller) settleDial(err error) {
	select {
	case p.first <- err:
	default:
	}
}

func (p *poller) askPeers(guide *node, l lead) *Call {
	return p.ask(guide, func(reply any) (*Call, error) {
		peers, ok := p.parseNodes(reply)
		if !ok {
			return nil, errMalformed
		}
		peer := pick(peers, l.suspect)
		if peer == nil {
			return nil, nil
		}
		return p.askMap(peer, p.doubted[p.client.routes.Load().ensemble(l.slot)]), nil
	}, "TUTTI.PEERS", strconv.Itoa(l.slot))
}

// askMap asks for a node's map: only if it has changed, unless a doubt makes it worth a second look.
func (p *poller) askMap(n *node, evenIfSeen bool) *Call {
	args := []string{"TUTTI.MAP"}
	if n.poll.etag != "" && !evenIfSeen {
		args = append(args, n.poll.etag)
	}
	return p.ask(n, func(reply any) (*Call, error) {
		if reply == nil {
			return nil, nil
		}
		etag, members, offered, err := p.parseMap(reply)
		if err == nil {
			n.poll.etag, p.guide = etag, cmp.Or(p.guide, n)
			p.client.home.noteMembers(members)
			p.noteVersion(etag)
			p.merge(n, offered)
		}
		return nil, err
	}, args...)
}

// noteVersion reads the cluster's version, which never goes back from 4. The etags of release 0.5 have none.
func (p *poller) noteVersion(etag string) {
	_, suffix, _ := strings.Cut(etag, ".")
	if version, _ := strconv.Atoi(suffix); version >= int(compat.V4) {
		p.client.conductors.mayBeLate.Store(true)
	}
}

// merge adopts the routes with a higher epoch. That ignores a node that has just woken with an old
// map, and also one that merely expects to win, where calls would hold up a shared connection. Only
// a route in doubt gives way to a node's word that it leads the ensemble itself.
func (p *poller) merge(from *node, offered routes) {
	if known := p.client.routes.Load(); known != nil && len(*known) == len(offered) {
		for e, old := range *known {
			if offered[e].epoch > old.epoch || offered[e].node == from && p.doubted[e] {
				delete(p.doubted, e)
			} else {
				offered[e] = old
			}
		}
		if slices.Equal(*known, offered) {
			return
		}
		defer p.noteNews(p.client.now())
	}
	p.client.routes.Store(&offered)
	p.settleDial(nil)
}

// noteNews hastens both the calls that have a new leader and the search for the rest.
func (p *poller) noteNews(now instant) {
	if now-p.lastNews >= eagerFor {
		p.firstNews = now
	}
	p.lastNews = now
	if now-p.firstNews < mostEager {
		p.eagerUntil.Store(int64(now + eagerFor))
		p.client.sweeper.hurry()
	}
}

func (p *poller) parseMap(reply any) (etag string, nodes []*node, table routes, err error) {
	parts, _ := reply.([]any)
	if len(parts) < 3 {
		return "", nil, nil, errMalformed
	}
	etag, _ = parts[0].(string)
	nodes, ok := p.parseNodes(parts[1])
	packed, _ := parts[2].(string)
	if !ok || len(packed)%8 != 0 {
		return "", nil, nil, errMalformed
	}
	if packed == "" {
		return "", nil, nil, errNoEnsembles
	}
	table = make(routes, 0, len(packed)/8)
	for ; packed != ""; packed = packed[8:] {
		entry := []byte(packed[:8])
		index := binary.BigEndian.Uint32(entry)
		if index >= uint32(len(nodes)) {
			return "", nil, nil, errMalformed
		}
		table = append(table, route{nodes[index], binary.BigEndian.Uint32(entry[4:])})
	}
	return etag, nodes, table, nil
}

func (p *poller) parseNodes(reply any) ([]*node, bool) {
	addrs, ok := reply.([]any)
	nodes := make([]*node, len(addrs))
	for i, a := range addrs {
		addr, ok := a.(string)
		if !ok {
			return nil, false
		}
		nodes[i] = p.client.node(addr)
	}
	return nodes, ok
}
