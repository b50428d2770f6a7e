package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/hosts"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	// A node that reaches none of its seeds asks again sooner, so that an init run just after
	// the seed has started finds it waiting.
	askUnansweredEvery = 300 * time.Millisecond
	askAnsweredEvery   = time.Second
	// joinTimeout bounds one request to join, most of which may be a wait for the root.
	joinTimeout = 5 * time.Second
	// seedsPerRound bounds the calls that a waiting node makes when --join lists a whole fleet.
	seedsPerRound = 4
	remindEvery   = time.Minute

	watchRingEvery = 2 * time.Second
	// ringReach is how many silent nodes in a row a member looks past.
	ringReach = 8
)

// joinRequest asks a member to admit a node.
type joinRequest struct {
	Node meta.Node
	// Cluster, unless it is zero, is the only cluster that the node may join.
	Cluster meta.Name
}

var errNoCluster = errors.New("it is not in a cluster yet either")

// findCluster returns true once this node is a member, or false if the process ends first.
func (s *server) findCluster() bool {
	remind := time.Now().Add(10 * time.Second)
	for s.member.Load() == nil {
		answered, err := s.askToJoin()
		if rpc.Refused(err) {
			s.fail(refusal("the cluster refuses this node: %v", err))
		} else if err != nil && time.Now().After(remind) && s.ctx.Err() == nil {
			s.Log.Info("still waiting to join a cluster", "why", err)
			remind = time.Now().Add(remindEvery)
		}
		pause := askUnansweredEvery
		if answered {
			pause = askAnsweredEvery
		}
		select {
		case <-s.ctx.Done():
			return false
		case <-s.wake:
		case <-time.After(pause):
		}
	}
	return true
}

// askToJoin makes one round of requests. It reports whether any node answered.
func (s *server) askToJoin() (answered bool, err error) {
	s.reviewClaim(s.ctx)
	contacts, destined := s.contacts()
	answered = len(contacts) == 0
	for _, contact := range contacts {
		var metadata []byte
		// A frozen contact fails the hello, and so costs less than a whole joinTimeout.
		if _, err = s.hello(s.ctx, contact, hello{}); errors.Is(err, errOlderRelease) {
			answered = true
		} else if err == nil {
			answered = true
			ctx, cancel := context.WithTimeout(s.ctx, joinTimeout+time.Second)
			err = s.caller.Call(ctx, contact.Peer(), joinPath, joinRequest{s.self, destined}, &metadata)
			cancel()
		}
		if err == nil {
			return true, s.adopt(metadata)
		}
		if err = fmt.Errorf("asked %s: %w", contact, err); rpc.Refused(err) || s.member.Load() != nil {
			break
		}
	}
	return answered, err
}

func (s *server) contacts() (contacts []address.Address, destined meta.Name) {
	seeds := slices.DeleteFunc(slices.Clone(s.Join.Nodes), func(a address.Address) bool { return a == s.Advertise })
	rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	s.mu.Lock()
	defer s.mu.Unlock()
	contacts = append([]address.Address{s.inviter, s.dir.Claim.By}, seeds[:min(len(seeds), seedsPerRound)]...)
	return slices.DeleteFunc(contacts, func(a address.Address) bool { return a == address.Address{} }), s.destined()
}

// destined returns the only cluster that this node may come to belong to, or zero. The caller holds mu.
func (s *server) destined() meta.Name {
	return cmp.Or(s.Join.Name, meta.Name{Cluster: s.dir.Claim.Cluster})
}

// checkJoinName refuses a data directory of another cluster than the one that --join names.
func (s *server) checkJoinName() error {
	if !s.Join.Named() || s.dir.Cluster == 0 || s.dir.Cluster == s.Join.Name.Cluster {
		return nil
	}
	return refusal("data directory %s belongs to cluster %s, but --join names %s: correct --data or --join", s.Data, s.dir.Cluster, s.Join.Name)
}

// admit has the root record a new node, and returns the metadata that it starts from.
func (s *server) admit(ctx context.Context, req joinRequest) ([]byte, error) {
	m := s.member.Load()
	if m == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.waiters) >= meta.MaxNodes {
			s.forgetWaiters()
		} else {
			s.waiters[address.Of(&req.Node)] = time.Now()
		}
		return nil, errNoCluster
	}
	if name := m.Meta().Name(); req.Cluster != (meta.Name{}) && !name.Continues(req.Cluster) {
		return nil, fmt.Errorf("it is in cluster %s, and this node's --join, or the init that has claimed it, names %s", name, req.Cluster)
	}
	// The root checks this too, but only after the name's former owner has been ousted.
	if err := req.Node.Versions.Check(m.Meta().Cluster.Required); err != nil {
		return nil, rpc.Refuse("%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if m.Meta().Node(req.Node.ID) == nil {
		if err := s.checkAddress(ctx, m, &req.Node); err != nil {
			return nil, err
		}
		ousted, err := s.oust(ctx, m, &req.Node)
		if err != nil {
			return nil, err
		}
		if err := s.admin.Join(ctx, req.Node, ousted); err != nil {
			return nil, err
		}
	}
	return m.Meta().Since(0).Append(nil), nil
}

// checkAddress makes sure that a newcomer is the node at the address that it gives. This also
// stops a late request, from a directory since wiped, from ousting its successor.
func (s *server) checkAddress(ctx context.Context, m *member, newcomer *meta.Node) error {
	at := address.Of(newcomer)
	if g, err := s.hello(ctx, at, hello{}); err != nil {
		return fmt.Errorf("the cluster cannot reach this node; check --advertise: %w", err)
	} else if g.Node.ID != newcomer.ID && g.Node.PeerAddr != newcomer.PeerAddr && at.Movable() {
		return fmt.Errorf("%s leads to another node, %s: check --advertise, or wait for DNS", at, g.Node.Name)
	} else if g.Node.ID != newcomer.ID {
		return rpc.Refuse("another node, %s, answers at %s: check --advertise", g.Node.Name, at)
	}
	for _, n := range m.Meta().Nodes() {
		if n.ClientAddr == newcomer.ClientAddr && n.Name != newcomer.Name && n.State < meta.Lost {
			return rpc.Refuse("%s is the address of node %s: start under that name to replace it, or run `tutti remove %[2]s` first", at, n.Name)
		}
	}
	return nil
}

// oust marks the former owner of a newcomer's name lost, and returns its id if there is one.
// That needs no root, and may be just what the root is waiting for.
func (s *server) oust(ctx context.Context, m *member, newcomer *meta.Node) (quorum.NodeID, error) {
	old := admin.Owner(m.Meta(), newcomer.Name)
	if old == nil || old.ID == newcomer.ID {
		return 0, nil
	}
	if slices.Contains(m.Status().Lost, old.ID) {
		return old.ID, nil
	}
	if was := address.Of(old); old.PeerAddr != newcomer.PeerAddr {
		if g, err := s.hello(ctx, was, hello{}); err == nil && g.Node.ID == old.ID {
			return 0, rpc.Refuse("the name %s belongs to a live node at %s: choose another --name, or stop that node first", old.Name, was)
		}
		if err := s.admin.MayOust(ctx, old.ID); err != nil {
			return 0, fmt.Errorf("the name %s belongs to a node at %s, which cannot be replaced yet: %w", old.Name, was, err)
		}
	}
	s.Log.Warn("a node is back with an empty disk, so its old identity is lost", "name", old.Name, "old", old.ID, "new", newcomer.ID)
	return old.ID, m.MarkLost(ctx, old.ID)
}

// watchRing greets the next member in order of id, and those after it while they are silent.
// One that has lost its disk, and has no --join to go by, thereby learns where its cluster is.
// A silent one is greeted more often, so that it has heard before an init can take it for a new node.
func (s *server) watchRing() {
	for every := watchRingEvery; wait.For(s.ctx, every/2+rand.N(every)); {
		every = watchRingEvery
		for _, next := range s.successors(s.metadata()) {
			g, err := s.hello(s.ctx, address.Of(next), hello{Expect: next.Name, From: s.Advertise})
			if err == nil && g.Node.ID == next.ID && g.Cluster != 0 {
				break
			}
			if err != nil {
				every = askUnansweredEvery
			}
		}
	}
}

// learnHosts has every member's name looked up before it is needed.
func (s *server) learnHosts() {
	for more := true; more; more = wait.For(s.ctx, watchRingEvery) {
		for _, n := range s.metadata().Nodes() {
			if n.State < meta.Lost {
				hosts.Known.Expect(n.PeerAddr)
			}
		}
	}
}

func (s *server) successors(state *meta.State) []*meta.Node {
	nodes := state.Nodes()
	own := slices.IndexFunc(nodes, func(n *meta.Node) bool { return n.ID == s.self.ID })
	var next []*meta.Node
	for i := 1; i < len(nodes) && len(next) < ringReach; i++ {
		if n := nodes[(own+i)%len(nodes)]; n.State != meta.Removed {
			next = append(next, n)
		}
	}
	return next
}

// checkSeeds ends the process if it was told to join one cluster with another's directory.
// A stale --join is no reason to stop, so an answer from the node's own cluster settles it.
func (s *server) checkSeeds() {
	if s.Join.Named() {
		return // The name has settled it, whoever answers at those hosts.
	}
	var foreign error
	contacts, _ := s.contacts()
	for _, seed := range contacts {
		g, err := s.hello(s.ctx, seed, hello{})
		if err != nil || g.Cluster == 0 || g.Node.ID == s.self.ID {
			continue
		}
		if g.Cluster == s.cluster() {
			return
		}
		foreign = refusal("data directory %s belongs to cluster %s, but %s, in --join, belongs to another cluster, %s: "+
			"correct --data or --join, or move the directory aside to join that cluster as a new node", s.Data, s.cluster(), seed, g.Cluster)
	}
	if foreign == nil {
		return
	}
	for _, n := range s.successors(s.metadata()) {
		if g, err := s.hello(s.ctx, address.Of(n), hello{}); err == nil && g.Cluster == s.cluster() {
			s.Log.Warn("--join lists a node of another cluster", "join", s.Join)
			return
		}
	}
	s.fail(foreign)
}

// updateRecord tells the root if the node has been restarted in another zone.
func (s *server) updateRecord() {
	for s.member.Load().Meta().Node(s.self.ID).Zone != s.Zone {
		if err := s.admin.Join(s.ctx, s.self, 0); rpc.Refused(err) || !wait.For(s.ctx, askAnsweredEvery) {
			return
		}
	}
}
