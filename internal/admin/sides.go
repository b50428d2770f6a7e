package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A node's status shows only its own side of a partition, and from there the other side looks
// dead. So before the client believes that anything is unavailable, it calls the silent nodes itself.

const (
	identityPath = "/v1/identity"
	// runningParameter lists the ids of nodes that the operator knows to be running.
	runningParameter = "running"
	// maxSides bounds how many nodes are asked for the status, since each of them asks all.
	maxSides = 4
)

// identity says which node has answered, since an address may have passed to another.
type identity struct {
	Cluster string `json:"cluster"`
	ID      string `json:"id"`
	// Dev is that of Config.
	Dev bool `json:"dev,omitzero"`
}

func (s *Server) identity(*http.Request) (identity, error) {
	return identity{Cluster: s.cluster().String(), ID: s.cfg.Self.ID.String(), Dev: s.cfg.Dev}, nil
}

// runningIn returns the nodes that a request for the status knows to be running.
func runningIn(r *http.Request) (running quorum.List) {
	for text := range strings.SplitSeq(r.URL.Query().Get(runningParameter), "-") {
		if id, err := strconv.ParseUint(text, 16, 64); err == nil {
			running = append(running, quorum.NodeID(id))
		}
	}
	return running
}

// Status makes one attempt to get the cluster's status, with Details if asked. If the cluster is
// partitioned, it is that of the side that serves most, of those that this machine can reach.
func (c *Client) Status(ctx context.Context, details bool) (*Status, error) {
	status, err := c.oneSide(ctx, details)
	if err != nil {
		return status, err
	}
	if !status.Available {
		status = c.bestSide(ctx, status, details)
		c.noteOtherDirectories(ctx, status)
		c.noteOldReleases(ctx, status)
	}
	c.noteRefusedCertificates(ctx, status)
	return status, nil
}

// noteRefusedCertificates says so of each node that is running, and does not answer for that reason.
func (c *Client) noteRefusedCertificates(ctx context.Context, s *Status) {
	ctx, cancel := context.WithTimeout(ctx, downReportTimeout)
	defer cancel()
	sideBySide(s.Nodes, gatherFanOut, func(_ int, n *NodeStatus) {
		if !n.CutOff || c.credentials.TLS == nil {
			return
		}
		if refusal, is := errors.AsType[*tls.CertificateVerificationError](c.caller.Call(ctx, n.Addr.HTTP(), healthPath, nil, nil)); is {
			n.Warnings = append(n.Warnings, "CERTIFICATE REFUSED, so renew it with tutti certs: "+refusal.Err.Error())
		}
	})
}

// noteOldReleases corrects the advice to check the network, if a node that is missed runs a release to which the others do not speak.
func (c *Client) noteOldReleases(ctx context.Context, s *Status) {
	cutOff, old := map[address.Address]*NodeStatus{}, map[string]bool{}
	for _, n := range s.Nodes {
		if n.CutOff {
			cutOff[n.Addr] = n
		}
	}
	askAll(ctx, c.caller, slices.Collect(maps.Keys(cutOff)), healthPath, func(at address.Address, h health) {
		n := cutOff[at]
		n.OldRelease = h.Knows.Newest < compat.Release.Oldest
		old[n.Name] = n.OldRelease
	})
	for _, o := range s.Unavailable {
		if who := slices.DeleteFunc(slices.Clone(o.WaitingFor), func(name string) bool { return !old[name] }); len(who) > 0 {
			remedy := "Restart " + strings.Join(who, ", ") + " on this release, with the same data directory."
			if len(who) == len(o.WaitingFor) {
				o.Why, o.Remedy = "waiting for "+strings.Join(who, ", ")+": running an older release, to which the other peers do not speak", remedy
			} else {
				o.Remedy = remedy + " " + o.Remedy
			}
		}
	}
}

// noteOtherDirectories corrects the advice to start a node, if one that is not that member answers at its address.
func (c *Client) noteOtherDirectories(ctx context.Context, s *Status) {
	missed := map[address.Address]string{}
	for _, n := range s.Nodes {
		if !slices.ContainsFunc(s.Nodes, func(m *NodeStatus) bool { return m.Addr == n.Addr && (m.Up || m.CutOff) }) {
			missed[n.Addr] = n.Name
		}
	}
	anyCluster, running := c.caller, map[string]bool{}
	anyCluster.Cluster = 0
	askAll(ctx, anyCluster, slices.Collect(maps.Keys(missed)), healthPath, func(at address.Address, _ health) { running[missed[at]] = true })
	for _, o := range s.Unavailable {
		if who := slices.DeleteFunc(slices.Clone(o.WaitingFor), func(name string) bool { return !running[name] }); len(who) > 0 {
			o.Remedy = "A node is already running in place of " + strings.Join(who, ", ") + ", but not as that member. Unless it is still starting, " +
				"it has another data directory: stop it, and check its --data and that its volume is mounted. " + o.Remedy
		}
	}
}

// oneSide returns the status as the first node that answers sees it.
func (c *Client) oneSide(ctx context.Context, details bool) (*Status, error) {
	status := new(Status)
	err := c.call(ctx, statusQuery(details, nil), nil, status)
	c.keepTo(status.Cluster)
	if at := status.AskInstead; err == nil && at != (address.Address{}) && probe(ctx, c.caller, at, true) == nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if newer := new(Status); c.caller.Call(ctx, at.HTTP(), statusQuery(details, nil), nil, newer) == nil && newer.Cluster == status.Cluster {
			c.use(at)
			return newer, nil
		}
	}
	return status, err
}

func statusQuery(details bool, running []string) string {
	query := url.Values{}
	if len(running) > 0 {
		query.Set(runningParameter, strings.Join(running, "-"))
	}
	if details {
		query.Set("ensembles", "")
	}
	return statusPath + "?" + query.Encode()
}

// bestSide is given the status of the node in use, and puts the node of the best one to use. In the
// result, a node counts as running if it has answered this machine, or any side knows it to be.
func (c *Client) bestSide(ctx context.Context, first *Status, details bool) *Status {
	silent := slices.Clone(c.addrs[1:])
	for _, n := range first.Nodes {
		if silent = slices.DeleteFunc(silent, func(at address.Address) bool { return at == n.Addr }); !n.Up {
			silent = append(silent, n.Addr)
		}
	}
	answering := c.callRoll(ctx, first.Cluster, silent)
	// seen counts the sides from which each node answers.
	seen, running := map[string]int{}, []string{}
	note := func(s *Status) {
		for _, n := range s.Nodes {
			if n.Up {
				seen[n.ID]++
			}
			if (n.Up || n.CutOff) && !slices.Contains(running, n.ID) {
				running = append(running, n.ID)
			}
		}
	}
	note(first)
	answering = slices.DeleteFunc(answering, func(n answerer) bool { return seen[n.id] > 0 })
	if len(answering) == 0 {
		return first
	}
	for _, n := range answering {
		running = append(running, n.id)
	}
	ask := func(at address.Address) *Status {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		// A node of an older release counts as running, but its side is never the one to use.
		s := new(Status)
		if errors.Is(probe(ctx, c.caller, at, true), compat.ErrRelease) {
			return nil
		}
		if c.caller.Call(ctx, at.HTTP(), statusQuery(details, running), nil, s) != nil || s.Cluster != first.Cluster {
			return nil
		}
		note(s)
		return s
	}
	best, bestAt, sides := first, c.addrs[0], 1
	try := func(at address.Address) {
		if s := ask(at); s != nil && s.betterThan(best) {
			best, bestAt = s, at
		}
	}
	for _, n := range answering {
		if seen[n.id] == 0 && sides < maxSides && !best.Available {
			sides++
			try(n.at)
		}
	}
	// Sides overlap if only some links are broken. A node that several of them reach may be the only one to see every leader.
	if between := slices.IndexFunc(first.Nodes, func(n *NodeStatus) bool { return seen[n.ID] > 1 }); between >= 0 && !best.Available {
		try(first.Nodes[between].Addr)
	}
	// The first node gave its advice without knowing who is running.
	if best == first {
		if best = ask(bestAt); best == nil {
			best = first
		}
	}
	for _, n := range best.Nodes {
		n.CutOff = !n.Up && slices.Contains(running, n.ID)
	}
	c.use(bestAt)
	return best
}

func (s *Status) betterThan(other *Status) bool {
	if s.Ensembles.Serving != other.Ensembles.Serving {
		return s.Ensembles.Serving > other.Ensembles.Serving
	}
	return s.RootLeader != "" && other.RootLeader == ""
}

type answerer struct {
	id string
	at address.Address
}

// callRoll returns the nodes of a cluster that answer this machine at any of the addresses.
func (c *Client) callRoll(ctx context.Context, cluster string, addrs []address.Address) (answering []answerer) {
	askAll(ctx, c.caller, addrs, identityPath, func(at address.Address, is identity) {
		if is.Cluster == cluster {
			answering = append(answering, answerer{is.ID, at})
		}
	})
	return answering
}

// askAll gets a path from many nodes at once, and passes on their answers one at a time.
func askAll[Answer any](ctx context.Context, caller rpc.Caller, addrs []address.Address, path string, heard func(address.Address, Answer)) {
	var mu sync.Mutex
	// A node that was given up has not heard the latest name, and is running all the same.
	caller.Generation = 0
	sideBySide(addrs, gatherFanOut, func(_ int, at address.Address) {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout+time.Duration(len(addrs))*reportTimePerNode)
		defer cancel()
		var answer Answer
		if caller.Call(ctx, at.HTTP(), path, nil, &answer) == nil {
			mu.Lock()
			defer mu.Unlock()
			heard(at, answer)
		}
	})
}
