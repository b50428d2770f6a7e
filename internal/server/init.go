package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Init is a two-phase commit. The node that the operator called claims every founder, and
// then commits by starting from the genesis itself. A claimed node that hears no more asks
// it: if it is a member, the init stands; if it has stopped trying, the init never will.

const (
	initFanOut = 64
	// A node named to init may take startTimeout to answer. One that is only in some node's
	// --join is left out after seedTimeout.
	startTimeout = 10 * time.Second
	seedTimeout  = 2 * time.Second
)

// claim reserves a node for one attempt at init.
type claim struct {
	Cluster meta.ClusterID `json:"cluster,string"`
	// By is where the coordinating node is.
	By address.Address `json:"by"`
}

type claimRequest struct {
	Claim claim
	Node  quorum.NodeID
	// Run is that of the node's greeting.
	Run uint64 `json:",omitzero"`
}

func (s *server) initCluster(ctx context.Context, req admin.InitRequest) (admin.InitResult, error) {
	settings, err := req.Settings(meta.ClusterID(randomID()))
	if err != nil {
		return admin.InitResult{}, err
	}
	if err := s.beginInit(settings.ID); err != nil {
		return admin.InitResult{}, err
	}
	defer s.endInit()
	ctx, cancel := context.WithTimeout(ctx, admin.InitTimeout)
	defer cancel()
	found, err := s.survey(ctx, req)
	if err != nil {
		return admin.InitResult{}, err
	}
	founders := found.founders()
	if len(founders) < req.Peers && req.Peers <= quorum.MaxPeers {
		return admin.InitResult{}, tooFewFounders(len(founders), req.Peers, found.absent)
	}
	if req.Restoring != 0 {
		settings.Generation, err = beginGeneration(ctx, found.clocks, req.LeastGeneration)
		if err != nil {
			return admin.InitResult{}, err
		}
	}
	genesis, err := root.Genesis(settings, founders)
	if err == nil && req.Needs > 0 {
		err = root.CheckRestore(genesis, req.Needs, core.Overfills)
	}
	if err != nil {
		return admin.InitResult{}, rpc.Refuse("%v", err)
	}
	if err := s.claimAll(ctx, claim{settings.ID, s.Advertise}, founders, found.runs); err != nil {
		return admin.InitResult{}, err
	}
	encoded := genesis.Append(nil)
	if err := admin.MayFound(ctx); err != nil {
		return admin.InitResult{}, err
	}
	if err := s.adopt(encoded); err != nil {
		return admin.InitResult{}, err
	}
	s.Log.Info("created the cluster", "nodes", len(founders), "ensembles", settings.Ensembles)
	s.handOut(encoded, founders)
	return admin.InitResult{Cluster: settings.ID.String(), Address: address.OfCluster(s.member.Load().Meta()), Nodes: len(founders), Absent: found.absent}, nil
}

func tooFewFounders(found, peers int, absent []address.Address) error {
	silent := ""
	if len(absent) > 0 {
		silent = fmt.Sprintf(" (%s did not answer)", address.Cluster{Nodes: absent})
	}
	return rpc.Refuse("no cluster was created: each ensemble is to have %d peers, each on a node of its own, and only %d of those nodes can be found%s. "+
		"Start the others and run this again; --expect %[1]d waits for them. --peers sets how many copies there are, for the cluster's life", peers, found, silent)
}

// joinsOnly refuses a founder that knows its cluster, such as a member that has started without its volume.
func joinsOnly(name string, id meta.ClusterID) error {
	return rpc.Refuse("no cluster was created: the --join of node %s names cluster %s, so it founds no other. "+
		"Only if that whole cluster has been stopped for good, start the new nodes without the name", name, id)
}

func (s *server) beginInit(id meta.ClusterID) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dir.Cluster != 0 {
		return alreadyMember(s.Name, s.dir.Cluster)
	}
	if s.founding != 0 {
		return rpc.Refuse("another init is under way on node %s", s.Name)
	}
	s.founding = id
	return nil
}

func (s *server) endInit() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.founding = 0
}

func alreadyMember(name string, id meta.ClusterID) error {
	return rpc.Refuse("already initialised: node %s belongs to cluster %s. To add a node to it, use `tutti serve --join`", name, id)
}

// survey finds the founders.
func (s *server) survey(ctx context.Context, req admin.InitRequest) (*survey, error) {
	// Nodes that started before this one have all asked to join by now.
	wait.For(ctx, time.Until(s.born.Add(2*askUnansweredEvery)))
	for {
		v := &survey{s: s, restoring: req.Restoring != 0, replaces: req.Replaces, clocks: map[quorum.NodeID]clockReading{},
			runs: map[quorum.NodeID]uint64{}, asked: map[address.Address]bool{}, found: map[quorum.NodeID]*meta.Node{}}
		err := v.ask(ctx, append([]address.Address{s.Advertise}, req.Addrs...), true)
		for err == nil && len(v.next) > 0 {
			err = v.ask(ctx, v.next, false)
		}
		if err != nil {
			return nil, err
		}
		if len(v.found) >= req.Nodes {
			return v, nil
		}
		if !wait.For(ctx, askAnsweredEvery) {
			return nil, rpc.Refuse("found only %d of the %d nodes expected: check that the others run, and their --join", len(v.found), req.Nodes)
		}
	}
}

// A survey follows --join lists, in both directions, from the nodes that init was given.
type survey struct {
	s         *server
	asked     map[address.Address]bool
	restoring bool
	replaces  []meta.ClusterID

	mu           sync.Mutex
	found        map[quorum.NodeID]*meta.Node
	clocks       map[quorum.NodeID]clockReading
	runs         map[quorum.NodeID]uint64
	next, absent []address.Address
}

// founders returns the nodes that were found, ordered by id.
func (v *survey) founders() []*meta.Node {
	byID := func(a, b *meta.Node) int { return cmp.Compare(a.ID, b.ID) }
	return slices.SortedFunc(maps.Values(v.found), byID)
}

func (v *survey) ask(ctx context.Context, addrs []address.Address, required bool) error {
	v.next = nil
	patience := seedTimeout
	if required {
		patience = startTimeout
	}
	giveUp := time.Now().Add(patience)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(initFanOut)
	for _, at := range addrs {
		if v.asked[at] {
			continue
		}
		v.asked[at] = true
		group.Go(func() error {
			g, err := v.s.hello(ctx, at, hello{Survey: true})
			for err != nil && time.Now().Before(giveUp) && wait.For(ctx, 100*time.Millisecond) {
				g, err = v.s.hello(ctx, at, hello{Survey: true})
			}
			switch {
			case ctx.Err() != nil:
				return ctx.Err()
			case err != nil && required:
				return rpc.Refuse("node %s cannot be reached; start it, or leave it out of --addr: %v", at, err)
			case g.Cluster != 0:
				return alreadyMember(g.Node.Name, g.Cluster)
			case g.Awaited != 0:
				return joinsOnly(g.Node.Name, g.Awaited)
			}
			if err := v.checkInviter(ctx, g); err != nil {
				return err
			}
			if v.mindsFormer(g) {
				return formerMember(g.Node.Name, g.Former)
			}
			v.note(at, g)
			return nil
		})
	}
	return group.Wait()
}

// checkInviter refuses a founder that an existing cluster has come looking for, such as a member
// that has started without its volume. An inviter that is silent may only be paused, and one that is
// empty may lack its volume too. Only a restore goes on then, since its first step is to stop the old cluster.
func (v *survey) checkInviter(ctx context.Context, founder greeting) error {
	if founder.Inviter == (address.Address{}) {
		return nil
	}
	switch g, err := v.s.hello(ctx, founder.Inviter, hello{}); {
	case err == nil && g.Cluster != 0:
		return rpc.Refuse("already initialised: cluster %s is running, and counts node %s as its own. To see what it needs: tutti status --addr %s",
			g.Cluster, founder.Node.Name, founder.Inviter)
	case !v.restoring:
		return rpc.Refuse("already initialised: a cluster has come looking for node %s from %s, which does not answer now as a member. "+
			"Start the cluster's nodes on their own data directories, or mend the network. "+
			"Only if that whole cluster has been stopped for good, restart the empty nodes, and run init again", founder.Node.Name, founder.Inviter)
	}
	return nil
}

// mindsFormer is false for a restore, since that brings the data back, and keeps clients out until an operator has seen to the rest.
func (v *survey) mindsFormer(g greeting) bool {
	return g.Former != 0 && !v.restoring && !slices.Contains(v.replaces, g.Former)
}

func (v *survey) note(at address.Address, g greeting) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if g.Node.ID == 0 {
		v.absent = append(v.absent, at)
		return
	}
	v.found[g.Node.ID], v.runs[g.Node.ID] = &g.Node, g.Run
	v.clocks[g.Node.ID] = clockReading{said: g.Time, heard: time.Now()}
	v.next = append(append(v.next, g.Seeds...), g.Waiters...)
}

func (s *server) claimAll(ctx context.Context, c claim, founders []*meta.Node, runs map[quorum.NodeID]uint64) error {
	ask := func(ctx context.Context, n *meta.Node) error {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		if err := s.caller.Call(ctx, n.PeerAddr, claimPath, claimRequest{c, n.ID, runs[n.ID]}, nil); err != nil {
			return fmt.Errorf("no cluster was created, because node %s could not be claimed: %w", n.Name, err)
		}
		s.Log.Debug("claimed a founder", "founder", n.Name)
		return nil
	}
	// Rival inits of the same nodes meet at the lowest id, so one of them wins whole.
	if err := ask(ctx, founders[0]); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(initFanOut)
	for _, n := range founders[1:] {
		group.Go(func() error { return ask(ctx, n) })
	}
	return group.Wait()
}

// handOut only saves time: a founder that misses the genesis asks to join.
func (s *server) handOut(genesis []byte, founders []*meta.Node) {
	body, _ := json.Marshal(genesis)
	var group errgroup.Group
	group.SetLimit(initFanOut)
	for _, n := range founders {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(s.ctx, startTimeout)
			defer cancel()
			return s.caller.Call(ctx, n.PeerAddr, genesisPath, json.RawMessage(body), nil)
		})
	}
	if err := group.Wait(); err != nil {
		s.Log.Warn("a founding node has not started yet; it will when it can", "err", err)
	}
}

func (s *server) acceptGenesis(_ context.Context, genesis []byte) (struct{}, error) {
	return struct{}{}, s.adopt(genesis)
}

func (s *server) acceptClaim(ctx context.Context, req claimRequest) (struct{}, error) {
	s.reviewClaim(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	id := s.dir.identity
	switch {
	case s.ctx.Err() != nil:
		return struct{}{}, errStopping
	case req.Node != id.ID:
		return struct{}{}, errors.New("another node answers at its address")
	case id.Cluster != 0:
		return struct{}{}, alreadyMember(id.Name, id.Cluster)
	case s.Join.Named():
		return struct{}{}, joinsOnly(id.Name, s.Join.Name.Cluster)
	case id.Claim != claim{} && id.Claim != req.Claim:
		return struct{}{}, rpc.Refuse("another init, run through %s, has claimed it. If that node is down, start it; if it is gone, empty this node's data directory", id.Claim.By)
	}
	if req.Run == s.runID {
		s.claimedFor = req.Claim.Cluster // Otherwise it may be a late copy of a claim that an earlier process has granted.
	}
	id.Claim = req.Claim
	return struct{}{}, s.dir.save(id)
}

// reviewClaim frees this node if the init that claimed it has been abandoned.
func (s *server) reviewClaim(ctx context.Context) {
	s.mu.Lock()
	c := s.dir.Claim
	s.mu.Unlock()
	if c == (claim{}) {
		return
	}
	if g, err := s.hello(ctx, c.By, hello{}); err != nil || g.Founding == c.Cluster || g.Cluster == c.Cluster {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if id := s.dir.identity; id.Claim == c && s.ctx.Err() == nil {
		id.Claim = claim{}
		if err := s.dir.save(id); err != nil {
			s.fail(err)
		}
	}
}
