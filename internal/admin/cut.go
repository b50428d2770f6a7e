package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/cut"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file is the node that coordinates a cut: see package cut. It reserves every node, reads their clocks, chooses
// an instant, and collects who has pinned what. No node waits for it meanwhile.

const (
	cutPath     = "/v1/cut"
	keepCutPath = "/v1/cut/keep"
	dropCutPath = "/v1/cut/drop"

	peerReservePath = "/member/v2/cut/reserve"
	peerClockPath   = "/member/v2/cut/clock"
	peerOrderPath   = "/member/v2/cut/order"
	peerDropCutPath = "/member/v2/cut/drop"
)

// madeCut says where the keys of a cut are kept.
type madeCut struct {
	cutName
	Nodes []address.Address `json:"nodes"`
	// Holders has an index into Nodes for each ensemble.
	Holders []int `json:"holders"`
	// Time is the fleet's time of day at the instant, or zero if the coordinator does not know it.
	Time table.Wall `json:"time,omitzero"`
	// Age is how long after the instant the coordinator had all its answers.
	Age time.Duration `json:"age"`
	// Version is as in Leaders, but from after the instant.
	Version compat.Version `json:"cluster_version"`
	// Generation is the latest of the nodes' cutResults.
	Generation uint32 `json:"generation,omitzero"`
	// Settings is the latest of the nodes' cutResults.
	Settings *changeable `json:"settings,omitzero"`
}

// cutter makes one cut at a time for admins, and one for others.
type cutter struct {
	busy sync.Mutex
	// lateness doubles the notice, and counts the recent cuts whose orders came too late.
	lateness int
}

// coordinator is what an attempt needs of its own node.
type coordinator interface {
	Now() mono.Time
	TimeOfDay() table.Wall
	Meta() *meta.State
	Routes() *meta.Routes
	Ensembles() int
}

// cutting is one attempt at a cut.
type cutting struct {
	cutClaim
	node coordinator
	// kept is the node's own caller, and peers one whose connections last for this attempt.
	kept, peers rpc.Caller
	parts       []*cutPart
}

// cutPart is one node's part in an attempt.
type cutPart struct {
	*meta.Node
	// led is set if it was known to lead when the attempt began.
	led, asked bool
	// reserving is how long the call that reserved it took.
	reserving time.Duration
	probe     cut.Probe
	boot      quorum.Boot
	cutResult
	// err is why it has dropped out.
	err error
}

func (s *Server) makeCut(r *http.Request) (*madeCut, error) {
	n, isAdmin, by := s.node.Load(), callerOf(r.Context()).Role == auth.Admin, &s.readersCutter
	if isAdmin {
		by = &s.adminsCutter
	}
	if n.Meta().Cluster.Restoring != 0 {
		return nil, errRestoring // It is no refusal, since another node may have heard that the restore is over.
	}
	base, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("base"), "0"), 10, 64)
	series, errSeries := strconv.ParseUint(cmp.Or(r.URL.Query().Get("series"), "0"), 10, 64)
	knows, errKnows := strconv.ParseUint(cmp.Or(r.URL.Query().Get("knows"), "0"), 10, 8)
	if err != nil || errSeries != nil || errKnows != nil {
		return nil, rpc.Refuse("the parameters of a cut must be numbers")
	}
	if err := checkLeadersHeard(n.Routes(), s.cfg.Self, n.Status().Silent); err != nil {
		return nil, err
	}
	if !by.busy.TryLock() {
		return nil, fmt.Errorf("node %s: %w", s.cfg.Self.Name, core.ErrCutTooSoon)
	}
	defer by.busy.Unlock()

	var id [8]byte
	rand.Read(id[:])
	c := &cutting{cutClaim: cutClaim{binary.BigEndian.Uint64(id[:]), auth.Source(r.RemoteAddr), isAdmin, base, series, compat.Version(knows)}, node: n, kept: s.peers(), peers: s.peers().Apart()}
	c.parts = partsOf(n.Meta().Nodes())
	made, err := c.attempt(r.Context(), by.lateness)
	if err == nil {
		made.Version = n.Gate.Standing().Stamp
	}
	// A backup that follows is on record once, and not for each cut.
	if before, _ := s.pins.renew(base); err == nil && (before.keys == nil || before.Caller != c.Caller) {
		callerOf(r.Context()).named(s.cfg.Log).InfoContext(OnRecord(r.Context()), "a backup has begun")
	}
	if slices.ContainsFunc(c.parts, func(p *cutPart) bool { return p.Late }) {
		by.lateness = min(by.lateness+1, 6)
	} else {
		by.lateness = max(by.lateness-1, 0)
	}
	go func() {
		defer c.peers.Close()
		c.release(err == nil)
	}()
	return made, err
}

// checkLeadersHeard spares a backup the seconds that a hopeless attempt takes, and the other nodes their rest after it.
// It goes only by the node's own ensembles, since it may not have heard that another has a new leader.
func checkLeadersHeard(routes *meta.Routes, self *meta.Node, silent quorum.List) error {
	for i, leader := range routes.Leaders {
		if e := routes.State.Ensemble(quorum.EnsembleID(i)); silent.Has(leader.Node) && e != nil && e.View.Has(self.ID) {
			return fmt.Errorf("node %s cannot hear %s, which has led ensemble %d; `tutti status` says more", self.Name, names(routes.State, quorum.List{leader.Node})[0], i)
		}
	}
	return nil
}

// partsOf returns one part for each process. A lost node leaves its address to its heir, and
// a second part there would fail, and then drop what the first has pinned.
func partsOf(nodes []*meta.Node) (parts []*cutPart) {
	at := map[string]*meta.Node{}
	for _, n := range nodes {
		if other := at[n.PeerAddr]; other == nil || n.State < other.State {
			at[n.PeerAddr] = n
		}
	}
	for _, n := range nodes {
		if n == at[n.PeerAddr] && n.State != meta.Removed {
			parts = append(parts, &cutPart{Node: n})
		}
	}
	return parts
}

func (c *cutting) attempt(ctx context.Context, lateness int) (*madeCut, error) {
	for _, p := range c.parts {
		p.led = c.leads(p)
	}
	if err := c.reserve(ctx); err != nil {
		return nil, err
	}
	lease := c.node.Meta().Cluster.Lease
	wait.For(ctx, lease/8) // for the handovers that are under way

	notice := c.readClocks(ctx, lateness)
	instant := c.node.Now().Add(notice)
	// The time is read now, since a silent node may keep the coordinator waiting for seconds after the instant.
	wall := c.node.TimeOfDay()
	if wall != 0 {
		wall += table.Wall(notice.Microseconds())
	}
	c.each(ctx, notice+3*lease, func(ctx context.Context, p *cutPart) error {
		ctx, stop := c.untilDeposed(ctx, p)
		defer stop()
		if err := c.refresh(ctx, p, instant, lateness); err != nil {
			return err
		}
		err := c.peers.Call(ctx, p.PeerAddr, peerOrderPath, cutOrder{c.ID, p.boot, p.probe.Window(instant)}, &p.cutResult)
		if p.Late {
			return core.ErrCutLate
		}
		return err
	})
	return c.collect(instant, wall)
}

// reserve fails if the first node, or any that leads, refuses. One that is silent drops out, since it may lead nothing.
//
// Every coordinator asks the same node first, on a connection that it keeps. So of all who want a cut at once, only one
// goes on to connect to the whole fleet, and that node's rest bounds how often.
func (c *cutting) reserve(ctx context.Context) error {
	reserve := func(caller rpc.Caller) func(context.Context, *cutPart) error {
		return func(ctx context.Context, p *cutPart) error {
			probe, _, err := c.probe(ctx, caller, p)
			if err != nil {
				return err
			}
			p.asked = true
			err = caller.Call(ctx, p.PeerAddr, peerReservePath, reserveRequest{c.cutClaim, probe.Read.Add(c.patienceWith(p))}, nil)
			p.reserving = c.node.Now().Sub(probe.Answered)
			return err
		}
	}
	for _, p := range c.parts {
		if p.Down {
			continue
		}
		if c.call(ctx, p, 0, reserve(c.kept)); p.err == nil {
			break
		} else if err := p.refusal(); err != nil {
			return err
		}
	}
	c.each(ctx, 0, func(ctx context.Context, p *cutPart) error {
		if p.asked {
			return nil
		}
		return reserve(c.peers)(ctx, p)
	})
	for _, p := range c.parts {
		if err := p.refusal(); err != nil && c.leads(p) {
			return err
		}
	}
	return nil
}

func (c *cutting) leads(p *cutPart) bool {
	for _, leader := range c.node.Routes().Leaders {
		if leader.Node == p.ID {
			return true
		}
	}
	return false
}

// patienceWith is short for a node that is not known to lead, as one that froze a moment ago.
func (c *cutting) patienceWith(p *cutPart) time.Duration {
	usual, lease := answerTimeout(p.Node, len(c.parts)), c.node.Meta().Cluster.Lease
	if c.leads(p) && !p.Down {
		return max(usual, 4*lease) // To connect with TLS and reserve takes four round trips.
	}
	return min(usual, lease+time.Duration(len(c.parts))*reportTimePerNode)
}

// untilDeposed ends the wait for a leader that has frozen, as soon as others lead all its ensembles.
func (c *cutting) untilDeposed(ctx context.Context, p *cutPart) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if p.led {
		go func() {
			defer cancel()
			for wait.For(ctx, c.node.Meta().Cluster.Lease/4) && c.leads(p) {
			}
		}()
	}
	return ctx, cancel
}

func (p *cutPart) refusal() error {
	if refusal, ok := errors.AsType[*rpc.Error](p.err); ok && refusal.Code == http.StatusTooManyRequests {
		return fmt.Errorf("node %s: %v", p.Name, refusal)
	}
	return nil
}

// each calls every node that is still in, all at once.
func (c *cutting) each(ctx context.Context, more time.Duration, call func(context.Context, *cutPart) error) {
	var calls sync.WaitGroup
	for _, p := range c.parts {
		if p.err == nil {
			calls.Go(func() { c.call(ctx, p, more, call) })
		}
	}
	calls.Wait()
}

// call gives a node the usual time for an answer, and some more.
func (c *cutting) call(ctx context.Context, p *cutPart, more time.Duration, call func(context.Context, *cutPart) error) {
	ctx, cancel := context.WithTimeout(ctx, c.patienceWith(p)+more)
	defer cancel()
	p.err = call(ctx, p)
}

func (c *cutting) collect(instant mono.Time, wall table.Wall) (*madeCut, error) {
	made := &madeCut{cutName: cutName{c.ID}, Time: wall, Age: c.node.Now().Sub(instant), Holders: slices.Repeat([]int{-1}, c.node.Ensembles())}
	for _, p := range c.parts {
		if p.err != nil {
			continue
		}
		for _, id := range p.Pinned {
			made.Holders[id] = len(made.Nodes)
		}
		made.Settings = made.Settings.orLater(p.Settings)
		made.Nodes, made.Generation = append(made.Nodes, address.Of(p.Node)), max(made.Generation, p.Generation)
	}
	missing := slices.Index(made.Holders, -1)
	if missing < 0 {
		for _, p := range c.parts {
			if err := p.checkResolved(made.Generation); err != nil {
				return nil, err
			}
		}
		return made, nil
	}
	if leaders := c.node.Routes().Leaders; missing < len(leaders) {
		for _, p := range c.parts {
			switch {
			case p.ID != leaders[missing].Node:
			case p.err != nil:
				return nil, fmt.Errorf("node %s, which leads ensemble %d: %v", p.Name, missing, p.err)
			case p.probe.Window(instant).Length() > c.node.Meta().Cluster.Lease/2:
				return nil, fmt.Errorf("node %s, which leads ensemble %d, is so far away or so slow that its writes would wait for over half a lease", p.Name, missing)
			}
		}
	}
	return nil, fmt.Errorf("ensemble %d has no leader, or is changing it; `tutti status` says why", missing)
}

// release frees the nodes that may be reserved, unless they have a part in a cut that was made.
// That includes those that were silent, which may only be slow.
func (c *cutting) release(made bool) {
	ctx, cancel := context.WithTimeout(context.Background(), pinLife)
	defer cancel()
	var calls sync.WaitGroup
	for _, p := range c.parts {
		if p.asked && p.refusal() == nil && (!made || p.err != nil) {
			calls.Go(func() { _ = c.peers.Call(ctx, p.PeerAddr, peerDropCutPath, cutName{c.ID}, nil) })
		}
	}
	calls.Wait()
}
