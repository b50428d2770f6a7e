package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A node that has started is *arriving* until its neighbours have dialled it, and find it caught up in the ensembles
// that they lead. Its own heartbeats show neither, since a connection that it has dialled carries them both ways.
// Meanwhile it is not ready, and leads only where nobody else will. It needs no leader and no root in order to
// arrive, so nodes that all start together do not wait for each other. But an ensemble without a leader has nobody to
// say who is behind, so the node is ready only once each has had a leader that found it in step.
// See journal/names-and-readiness.md.

const (
	peerWelcomePath  = "/member/v2/welcome"
	peerIdentityPath = "/member/v2/identity"

	dialBackTimeout = 2 * time.Second
	welcomeFanOut   = 16
	// The pause between two rounds of asking grows from the first of these to the second.
	soonestWelcome, latestWelcome = 20 * time.Millisecond, 500 * time.Millisecond
	// strangersAsked is how many members a node asks if it has no neighbours.
	strangersAsked = 3
	// cachesExpire is how long a node that most neighbours have dialled waits for the rest, whose DNS may lag.
	// After that the fault is theirs, and must not keep every node that restarts from being ready.
	cachesExpire = 30 * time.Second
)

// Arrival says whether a node is arriving. The zero value is that of a node that has just started.
type Arrival struct {
	// Expired, unless nil, reports whether the node's certificate has. Nobody can dial it then, so it is like one that is arriving.
	Expired func() bool
	// settled implies over, and that the node has been in step in each of its ensembles.
	over, settled atomic.Bool
	why           atomic.Pointer[error]
}

// Undialable reports whether the node is arriving, or its certificate has expired.
func (a *Arrival) Undialable() bool { return a.Pending() || a.hasExpired() }

func (a *Arrival) hasExpired() bool { return a.Expired != nil && a.Expired() }

// Pending reports whether the node is arriving. Once false, it stays so.
func (a *Arrival) Pending() bool { return !a.over.Load() }

// End ends the arrival, with nothing left to wait for.
func (a *Arrival) End() {
	a.over.Store(true)
	a.settled.Store(true)
}

// reason says what the node is waiting for, if anything.
func (a *Arrival) reason() string {
	if a.hasExpired() {
		return "its certificate has expired, so renew it with tutti certs"
	}
	if a.settled.Load() {
		return ""
	}
	if why := a.why.Load(); why != nil {
		return (*why).Error()
	}
	return errNotHeard.Error()
}

var (
	errArriving = errors.New("the node is catching up, or its peers cannot dial it yet; see its log or `tutti status`")
	errQuiet    = errors.New("it can neither vote nor lead until a lease after its start")
	errNotHeard = errors.New("it has yet to hear its neighbours")
)

// welcome is what a member finds of an arriving node.
type welcome struct {
	// Undialled says why it could not be dialled, if so.
	Undialled string `json:",omitzero"`
	// Behind counts the ensembles, led by that member, in which it has yet to catch up.
	Behind int `json:",omitzero"`
	// InStep lists those in which it has caught up.
	InStep []quorum.EnsembleID `json:",omitzero"`
	// unasked is set by the arriving node if no answer came.
	unasked bool
}

func (s *Server) welcome(ctx context.Context, id quorum.NodeID) (w welcome, err error) {
	n := s.node.Load()
	arriving := n.Meta().Node(id)
	if arriving == nil {
		return w, errors.New("it has not heard of this node yet")
	}
	ctx, cancel := context.WithTimeout(ctx, dialBackPatience(n.Meta()))
	defer cancel()
	var found identity
	if err := s.peers().Call(ctx, arriving.PeerAddr, peerIdentityPath, nil, &found); err != nil {
		w.Undialled = err.Error()
	} else if found.ID != id.String() {
		w.Undialled = "another node answers at " + arriving.PeerAddr
	}
	for _, p := range n.Status().Peers {
		switch {
		case !p.Leading || !p.View.Votes(id):
		case p.Behind.Has(id):
			w.Behind++
		default:
			w.InStep = append(w.InStep, p.ID)
		}
	}
	return w, nil
}

// dialBackPatience allows for a slow network, on which a cluster has a long lease.
func dialBackPatience(state *meta.State) time.Duration {
	return max(dialBackTimeout, 4*state.Cluster.Lease)
}

// Arrive returns when the node, which must be a member, has nothing left to wait for, or when ctx ends.
func (s *Server) Arrive(ctx context.Context) {
	n, began := s.node.Load(), time.Now()
	r, remind := reception{said: map[quorum.NodeID]welcome{}, inStep: map[quorum.EnsembleID]bool{}}, began.Add(5*time.Second)
	for !s.cfg.Arrival.settled.Load() && wait.For(ctx, min(max(time.Since(began)/8, soonestWelcome), latestWelcome)) {
		status := n.Status()
		judges, err := judgesOf(n.Self(), n.Meta(), status)
		s.askWelcomes(ctx, &r, r.toAsk(judges, r.inDoubt(n.Self(), status.Peers)))
		if err == nil {
			err = r.verdict(n.Meta(), judges, time.Now())
		}
		if err == nil {
			s.cfg.Arrival.over.Store(true)
			err = r.doubts(r.inDoubt(n.Self(), status.Peers))
		}
		if err == nil && n.Quiet() {
			err = errQuiet
		}
		if err == nil {
			s.cfg.Log.Info("this node can be dialled, and has caught up", "after", time.Since(began).Round(time.Millisecond))
			s.cfg.Arrival.End()
			return
		}
		if s.cfg.Arrival.why.Store(&err); time.Now().After(remind) {
			s.cfg.Log.Warn("this node is not ready", "why", err, "avoids_leading", s.cfg.Arrival.Pending())
			remind = time.Now().Add(time.Minute)
		}
	}
}

// judgesOf returns whom an arriving node asks, and an error if that may not be all of them yet.
func judgesOf(self quorum.NodeID, state *meta.State, status core.Status) (judges quorum.List, err error) {
	fellows := map[quorum.NodeID]bool{}
	for _, p := range status.Peers {
		for _, id := range p.View.Members() {
			fellows[id] = true
		}
	}
	var strangers quorum.List
	silent := 0
	for _, n := range state.Nodes() {
		switch {
		case n.ID == self || n.State >= meta.Lost || status.Lost.Has(n.ID):
		case !fellows[n.ID]:
			if !n.Down {
				strangers = append(strangers, n.ID)
			}
		case status.Heard.Has(n.ID):
			judges = append(judges, n.ID)
		case status.Silent.Has(n.ID):
			silent++
		default:
			err = errNotHeard
		}
	}
	switch {
	case len(judges) > 0 || err != nil:
		return judges, err
	case silent > 0:
		return nil, errNotHeard
	}
	rand.Shuffle(len(strangers), func(i, j int) { strangers[i], strangers[j] = strangers[j], strangers[i] })
	return strangers[:min(len(strangers), strangersAsked)], nil
}

// reception is what an arriving node has been told.
type reception struct {
	// said has the last answer of each member that has been asked.
	said map[quorum.NodeID]welcome
	// inStep has the ensembles in which some leader has found it caught up.
	inStep map[quorum.EnsembleID]bool
	// mostSince is when most of them had first dialled it, or zero.
	mostSince time.Time
}

// inDoubt returns those of a node's peers that vote but do not lead, and that no leader has found in step.
func (r *reception) inDoubt(self quorum.NodeID, peers []ensemble.Status) []ensemble.Status {
	return slices.DeleteFunc(slices.Clone(peers), func(p ensemble.Status) bool {
		return !p.View.Votes(self) || p.Leading || r.inStep[p.ID]
	})
}

// toAsk leaves out the judges that are content, unless they have come to lead a peer that is in doubt.
func (r *reception) toAsk(judges quorum.List, inDoubt []ensemble.Status) quorum.List {
	return only(judges, func(id quorum.NodeID) bool {
		w, asked := r.said[id]
		return !asked || w.Undialled != "" || w.Behind > 0 ||
			slices.ContainsFunc(inDoubt, func(p ensemble.Status) bool { return p.Leader.Node == id })
	})
}

// doubts returns nil if a node that has arrived need wait for none of these peers.
// If a leader cannot be asked, the verdict has given up on it, and it is enough that it has checked the peer.
func (r *reception) doubts(inDoubt []ensemble.Status) error {
	if slices.ContainsFunc(inDoubt, func(p ensemble.Status) bool { return !r.said[p.Leader.Node].unasked || !p.Proven }) {
		return fmt.Errorf("%d of its peers have yet to be found in step by a leader", len(inDoubt))
	}
	return nil
}

func (r *reception) hear(judge quorum.NodeID, w welcome) {
	r.said[judge] = w
	for _, id := range w.InStep {
		r.inStep[id] = true
	}
}

func (s *Server) askWelcomes(ctx context.Context, r *reception, judges quorum.List) {
	state := s.node.Load().Meta()
	answers := make([]welcome, len(judges))
	sideBySide(judges, welcomeFanOut, func(i int, id quorum.NodeID) {
		ctx, cancel := context.WithTimeout(ctx, 2*dialBackPatience(state))
		defer cancel()
		if err := s.peers().Call(ctx, state.Node(id).PeerAddr, peerWelcomePath, s.cfg.Self.ID, &answers[i]); err != nil {
			answers[i] = welcome{Undialled: "asking it: " + err.Error(), unasked: true}
		}
	})
	for i, id := range judges {
		r.hear(id, answers[i])
	}
}

// verdict returns nil if the node has arrived. All judges have been asked.
func (r *reception) verdict(state *meta.State, judges quorum.List, now time.Time) error {
	var failed quorum.List
	behind := 0
	for _, id := range judges {
		if behind += r.said[id].Behind; r.said[id].Undialled != "" {
			failed = append(failed, id)
		}
	}
	if 2*len(failed) <= len(judges) && r.mostSince.IsZero() {
		r.mostSince = now
	}
	if len(failed) > 0 && (r.mostSince.IsZero() || now.Sub(r.mostSince) < cachesExpire) {
		return fmt.Errorf("%d of %d nodes have not dialled it, so check DNS, firewalls and --advertise; %s: %s",
			len(failed), len(judges), name(state, failed[0]), r.said[failed[0]].Undialled)
	}
	if behind > 0 {
		return fmt.Errorf("%d of its peers are catching up", behind)
	}
	return nil
}

// inherits reports whether a node has replaced another of its name, and has yet to take over all of that one's peers.
func inherits(state *meta.State, self *meta.Node) bool {
	for _, n := range state.Nodes() {
		if n.Name == self.Name && n.ID != self.ID && n.State == meta.Lost && HoldsPeers(state, n.ID) {
			return true
		}
	}
	return false
}

// beingCreated reports whether some ensemble still has its first view, which it cannot leave without every founder.
func beingCreated(state *meta.State) bool {
	for e := range state.Ensembles() {
		if e.View.Founding() && e.View.Version == 1 {
			return true
		}
	}
	return false
}

// HoldsPeers reports whether a node is a member of any ensemble.
func HoldsPeers(state *meta.State, id quorum.NodeID) bool {
	for e := range state.Ensembles() {
		if e.View.Has(id) {
			return true
		}
	}
	return false
}
