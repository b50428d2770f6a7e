package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/address"
	"github.com/brightgate/tutti/internal/rpc"
)

// settleGrace is how long the other addresses have to answer once one has.
const settleGrace = time.Second

// settle finds the cluster that the operator means, and keeps to it. An address may have passed to another
// cluster, so that is the one that has most of them: those at which it answers, and the silent ones that it knows.
func (c *Client) settle(ctx context.Context) error {
	var given []address.Address
	for _, at := range c.addrs {
		if !slices.Contains(given, at) {
			given = append(given, at)
		}
	}
	answers, unanswered := c.identities(ctx, given)
	if len(answers) == 0 {
		// A node that refuses the password, or is too old for the question, will say more when it is called.
		return unanswered
	}
	var found []string
	for _, at := range given {
		is, answered := answers[at]
		if !answered {
			found = append(found, fmt.Sprintf("%s does not answer for any", at))
			continue
		}
		if has(is, given, answers) > len(given)/2 {
			c.keepTo(is.Cluster)
			return nil
		}
		found = append(found, fmt.Sprintf("%s is in cluster %s", at, is.Cluster))
	}
	return fmt.Errorf("no cluster has most of the given addresses: %s. Make sure which cluster you mean, and give only its addresses in --addr", strings.Join(found, "; "))
}

// has counts the addresses that belong to a node's cluster.
func has(is identity, given []address.Address, answers map[address.Address]identity) (count int) {
	for _, at := range given {
		if other, answered := answers[at]; other.Cluster == is.Cluster || !answered && slices.Contains(is.Addrs, at) {
			count++
		}
	}
	return count
}

// identities asks every address at once, until most have named one cluster. It also returns a failure
// of some address, unless one of them has turned the question down.
func (c *Client) identities(ctx context.Context, given []address.Address) (map[address.Address]identity, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type answer struct {
		at  address.Address
		is  identity
		err error
	}
	arrivals, caller := make(chan answer, len(given)), c.caller
	for _, at := range given {
		go func() {
			a := answer{at: at}
			a.err = caller.Call(ctx, at.HTTP(), identityPath+"?"+addrsParameter, nil, &a.is)
			arrivals <- a
		}()
	}
	answers, votes := map[address.Address]identity{}, map[string]int{}
	var failure error
	turnedDown := false
	for range given {
		a := <-arrivals
		if a.err != nil {
			failure, turnedDown = fmt.Errorf("cannot reach node %s: %w", a.at, a.err), turnedDown || rpc.Refused(a.err)
			continue
		}
		if answers[a.at] = a.is; len(answers) == 1 {
			defer time.AfterFunc(settleGrace, cancel).Stop()
		}
		if votes[a.is.Cluster]++; votes[a.is.Cluster] > len(given)/2 {
			break
		}
	}
	if turnedDown {
		failure = nil
	}
	return answers, failure
}
