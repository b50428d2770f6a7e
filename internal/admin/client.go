package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/hosts"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

const (
	// The client tries another node every probeStagger until one answers, so that a frozen
	// one costs no more than that.
	probeStagger = 100 * time.Millisecond
	probeTimeout = 3 * time.Second
	// callTimeout outlasts the node's own timeouts, so that its explanation arrives.
	callTimeout = commandTimeout + 4*time.Second
	retryEvery  = 200 * time.Millisecond
)

// Client calls a cluster through whichever of its nodes answers. It keeps to the cluster that its
// address names or, without a name, to the first that answers. It is not safe for concurrent use.
type Client struct {
	// NeedsName has an address without a name refused, unless `tutti dev` has started the node that answers there.
	NeedsName bool

	caller rpc.Caller
	given  address.Cluster
	addrs  []address.Address
	// seen is the newest revision of any plan, and no older one is returned after it.
	seen meta.Revision
	// adrift says that a copy of the latest command was sent, and neither confirmed nor refused.
	adrift bool
	// unanswered is the deadline of the last change that was sent, and got no answer at all.
	unanswered time.Time
	// credentials are those that caller was made from.
	credentials auth.Client
	// series is zero unless the client is a Follower's: see cutClaim.
	series uint64
}

// NewClient returns a client for the cluster at an address, which may be split at its commas. Whether that may
// lack a name is for the caller to check, since init and restore have none yet.
func NewClient(addr []string, credentials auth.Client) (*Client, error) {
	given, err := address.ParseCluster(addr...)
	if err != nil {
		return nil, err
	}
	c := &Client{caller: rpc.NewCaller(credentials.TLS), credentials: credentials, given: given, addrs: slices.Clone(given.Nodes)}
	for _, node := range given.Nodes {
		hosts.Known.Expect(node.HTTP()) // This run may need only one, and the next run another.
	}
	c.caller.User, c.caller.Password = credentials.User, credentials.Password
	c.caller.Cluster, c.caller.Generation = given.Name.Cluster, given.Name.Generation
	return c, nil
}

// Close closes the client's connections.
func (c *Client) Close() { c.caller.Close() }

// MarkLost tells the cluster that nodes' disks are gone for good. It needs no root. It marks none
// unless all may be marked, and sure says that the operator has seen to it that their machines are off.
func (c *Client) MarkLost(ctx context.Context, nodes []string, sure bool) error {
	return c.withoutRoot(ctx, func() error {
		status, err := c.oneSide(ctx, false)
		if err != nil {
			return err
		}
		req := lostRequest{Nodes: nodes, Sure: sure}
		for _, n := range c.bestSide(ctx, status, false).Nodes {
			if slices.Contains(nodes, n.Name) {
				req.IDs = append(req.IDs, n.ID)
			}
			switch {
			case !slices.Contains(nodes, n.Name) || n.State == meta.Lost.String():
			case n.Up || n.CutOff && len(c.callRoll(ctx, status.Cluster, []address.Address{n.Addr})) > 0:
				return refuseRunning(n.Name)
			case n.CutOff:
				return errStillHeard(n.Name)
			}
		}
		return c.call(ctx, lostPath, req, nil)
	})
}

// RefoundRoot founds the root again from its survivors, if it has lost most of its disks.
func (c *Client) RefoundRoot(ctx context.Context, keepPasswords bool) error {
	return c.withoutRoot(ctx, func() error { return c.call(ctx, refoundPath, refoundRequest{keepPasswords}, nil) })
}

// Plan returns what remains of the plan. It keeps trying until ctx ends.
func (c *Client) Plan(ctx context.Context) (*Plan, error) { return c.plan(ctx, planPath, nil) }

// Do returns once the root has committed a command, with the plan that results. It keeps
// trying until ctx ends.
func (c *Client) Do(ctx context.Context, command Command) (*Plan, error) {
	c.adrift = false
	for {
		// This also learns the other nodes' addresses, in case the command removes the only known one.
		before, err := c.Plan(ctx)
		if err != nil {
			return nil, err
		}
		if command.Verb.hasPrecondition() {
			command.Seen = before.Revision
		}
		after, err := c.plan(ctx, commandPath, command)
		if c.adrift && command.Verb.hasPrecondition() && !command.DryRun && rpc.Refused(err) && !isOvertaken(err) {
			return nil, c.makeFinal(ctx, err)
		}
		if !isOvertaken(err) || !wait.For(ctx, rand.N(retryEvery)) {
			return after, err
		}
		if c.adrift && command.Since == 0 {
			command.Since = command.Seen
		}
	}
}

func (c *Client) plan(ctx context.Context, path string, in any) (plan *Plan, err error) {
	err = retry(ctx, func() error {
		plan = new(Plan)
		if err := c.call(ctx, path, in, plan); err != nil {
			return err
		}
		if plan.Revision < c.seen {
			defer c.passOver()
			return fmt.Errorf("the metadata of %s is behind", c.addrs[0])
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.seen = plan.Revision
	c.keepTo(plan.Cluster)
	for _, l := range plan.Nodes {
		c.learn(l.Addr)
	}
	if plan.DiskStalled {
		c.passOver()
	}
	return plan, nil
}

func (c *Client) call(ctx context.Context, path string, in, out any) error {
	if err := c.choose(ctx, true); err != nil {
		return err
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if c.series != 0 {
		var giveUp context.CancelCauseFunc
		ctx, giveUp = context.WithCancelCause(ctx)
		go cancelIfSilent(ctx, giveUp, c.caller, c.addrs[0])
	}
	err := c.send(ctx, path, in, out)
	if c.overruled(ctx, err) {
		err = c.send(ctx, path, in, out)
	}
	if err != nil {
		c.passOver()
		if (path == latestUsersPath || path == commandPath) && time.Since(began) >= commandTimeout {
			c.useConnected(ctx)
		}
	}
	return err
}

// useConnected changes to a node that reaches the root, if any does. Each that is cut off would take commandTimeout to say so.
func (c *Client) useConnected(ctx context.Context) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	askAll(ctx, c.caller, slices.Clone(c.addrs[:len(c.addrs)-1]), latestUsersPath, func(at address.Address, _ struct{}) {
		c.use(at)
		found()
	})
}

// send calls the node in use. A request that changes the cluster lapses there before ctx's deadline.
func (c *Client) send(ctx context.Context, path string, in, out any) error {
	if err := c.requireName(ctx); err != nil {
		return err
	}
	at := c.addrs[0]
	if !changesCluster(in) {
		return c.caller.Call(ctx, at.HTTP(), path, in, out)
	}
	query, err := deadlineAt(ctx, c.caller, at.HTTP(), clockPath)
	if err != nil {
		return err
	}
	err = c.caller.Call(ctx, at.HTTP(), path+query, in, out)
	c.adrift = c.adrift || err != nil && !rpc.Refused(err)
	if _, answered := errors.AsType[*rpc.Error](err); err != nil && !answered {
		c.unanswered, _ = ctx.Deadline()
	}
	return err
}

func changesCluster(request any) bool {
	switch request.(type) {
	case Command, UserChange, lostRequest, refoundRequest, resolveRequest:
		return true
	}
	return false
}

// learn adds a node to those that may be asked.
func (c *Client) learn(at address.Address) {
	if !slices.Contains(c.addrs, at) {
		c.addrs = append(c.addrs, at)
	}
}

// use brings a node to the front of the list.
func (c *Client) use(at address.Address) {
	c.addrs = slices.Insert(slices.DeleteFunc(c.addrs, func(other address.Address) bool { return other == at }), 0, at)
}

// passOver sends the node in use to the back of the list.
func (c *Client) passOver() { c.addrs = append(c.addrs[1:], c.addrs[0]) }

// choose brings a node that answers to the front of the list. With member set, only one that
// belongs to a cluster will do.
func (c *Client) choose(ctx context.Context, member bool) error {
	return hosts.Known.Retry(ctx, func() error { return c.probeAll(ctx, member) })
}

func (c *Client) probeAll(ctx context.Context, member bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		index int
		err   error
	}
	answers := make(chan answer, len(c.addrs))
	var failure error
	strangers := 0
	for asked, failed := 0, 0; failed < len(c.addrs); {
		var next <-chan time.Time
		if asked < len(c.addrs) {
			// A probe may outlast this call, so it takes copies.
			i, at, caller := asked, c.addrs[asked], c.caller
			go func() { answers <- answer{i, probe(ctx, caller, at, member)} }()
			asked, next = asked+1, time.After(probeStagger)
		}
		select {
		case a := <-answers:
			if a.err == nil {
				c.addrs[0], c.addrs[a.index] = c.addrs[a.index], c.addrs[0]
				return nil
			}
			failed++
			isStranger := errors.Is(a.err, errStranger) || errors.Is(a.err, compat.ErrRelease)
			if isStranger {
				strangers++
			}
			saysMore := errors.Is(a.err, errInvited) || errors.Is(a.err, errNoCluster) && !errors.Is(failure, errInvited)
			if failure == nil || saysMore || isStranger && !errors.Is(failure, errInvited) {
				failure = a.err
			}
		case <-next:
		}
	}
	if strangers == len(c.addrs) {
		return rpc.Refuse("%v", failure)
	}
	return failure
}

var errStranger = errors.New("belongs to another cluster")

func probe(ctx context.Context, caller rpc.Caller, at address.Address, member bool) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var h health
	err := caller.Call(ctx, at.HTTP(), healthPath, nil, &h)
	answer, answered := errors.AsType[*rpc.Error](err)
	switch {
	case answered && answer.Code == http.StatusBadRequest:
		return fmt.Errorf("node %s uses TLS, so give --ca: %w", at, err)
	case answered && answer.Code == http.StatusMisdirectedRequest:
		return fmt.Errorf("node %s %w, not to %s: check --addr", at, errStranger, caller.Cluster)
	case err != nil:
		return fmt.Errorf("cannot reach node %s: %w; if the cluster is elsewhere, give its address in --addr", at, err)
	case !h.Knows.Overlaps(compat.Release):
		// It would overlook the fields that it does not know, and so seem to obey a command while it did something else.
		return fmt.Errorf("%w: node %s runs one that this command does not speak to. Use the node's own release of the command, "+
			"or upgrade as CHANGELOG.md says", compat.ErrRelease, at)
	case member && h.Invited:
		// Who has invited it is not for strangers, so it takes a call that has the password.
		if why := caller.Call(ctx, at.HTTP(), identityPath, nil, new(identity)); why != nil {
			return fmt.Errorf("%s is %w: %v", at, errInvited, why)
		}
	case member && !h.Member:
		return fmt.Errorf("%s is %w", at, errNoCluster)
	}
	return nil
}

// retry returns a success, a refusal or, when ctx ends, the last failure that is not its doing.
func retry(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil || rpc.Refused(err) {
			return err
		}
		if last == nil || ctx.Err() == nil && err.Error() != errLapsed.Error() { // A request lapses just before ctx ends.
			last = err
		}
		if !wait.For(ctx, retryEvery) {
			return last
		}
	}
}
