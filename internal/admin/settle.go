package admin

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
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
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	resolved := resolver(ctx)
	meant := withMost(given, answers, asSpelt)
	if len(meant) == 0 {
		meant = withMost(given, answers, resolved)
	}
	if len(meant) == 1 && !contested(given, answers, meant[0], resolved) {
		c.keepTo(meant[0])
		return nil
	}
	var found []string
	for _, at := range given {
		if is, answered := answers[at]; answered {
			found = append(found, fmt.Sprintf("%s is in cluster %s", at, is.Cluster))
		} else {
			found = append(found, fmt.Sprintf("%s does not answer for any", at))
		}
	}
	return fmt.Errorf("the addresses do not show which cluster is meant: %s. Make sure of that, and give --addr only the addresses at which it answers", strings.Join(found, "; "))
}

// withMost returns the clusters that have most of the addresses. Two may, since both may have known a silent one.
// That of a removed node counts only for a cluster that has had them all, as the operator's has after a disaster.
func withMost(given []address.Address, answers map[address.Address]identity, spell spellings) (clusters []string) {
	for _, is := range answers {
		count, hadAll := 0, is.hasHadAll(given, answers, spell)
		for _, at := range given {
			if other, answered := answers[at]; other.Cluster == is.Cluster || !answered && (hadAll || spell.among(is.Addrs, at)) {
				count++
			}
		}
		if count > len(given)/2 && !slices.Contains(clusters, is.Cluster) {
			clusters = append(clusters, is.Cluster)
		}
	}
	return clusters
}

// contested reports whether the list may have been written for another cluster that answers. That is ruled out
// only if this one has had all the addresses, and the other has never had most of them.
func contested(given []address.Address, answers map[address.Address]identity, cluster string, spell spellings) bool {
	var rivalled, hadAll bool
	for _, is := range answers {
		if is.Cluster == cluster {
			hadAll = hadAll || is.hasHadAll(given, answers, spell)
			continue
		}
		if rivalled = true; is.hasHad(given, answers, spell) > len(given)/2 {
			return true
		}
	}
	return rivalled && !hadAll
}

// hasHad counts the given addresses that lead to the cluster, or are or were those of its nodes.
func (is identity) hasHad(given []address.Address, answers map[address.Address]identity, spell spellings) (count int) {
	for _, at := range given {
		if answers[at].Cluster == is.Cluster || spell.among(is.Addrs, at) || spell.among(is.Former, at) {
			count++
		}
	}
	return count
}

func (is identity) hasHadAll(given []address.Address, answers map[address.Address]identity, spell spellings) bool {
	return is.hasHad(given, answers, spell) == len(given)
}

// spellings gives the names of a host. Two hosts are the same if they have one in common.
type spellings func(host string) []string

func asSpelt(host string) []string { return []string{host} }

func (spell spellings) among(addrs []address.Address, at address.Address) bool {
	return slices.ContainsFunc(addrs, func(known address.Address) bool {
		isKnown := func(host string) bool { return slices.Contains(spell(known.Host), host) }
		return known.HTTPPort == at.HTTPPort && slices.ContainsFunc(spell(at.Host), isKnown)
	})
}

// resolver returns a function that gives a host together with its IP addresses, and looks each up only once.
func resolver(ctx context.Context) spellings {
	known := map[string][]string{}
	return func(host string) []string {
		if known[host] == nil {
			ips, _ := net.DefaultResolver.LookupHost(ctx, host) // One that cannot be found is known only by its name.
			known[host] = append(ips, host)
		}
		return known[host]
	}
}

// identities asks every address at once, and waits for them all, since the last may name a rival.
// It also returns a failure of some address, unless one of them has turned the question down.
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
	answers := map[address.Address]identity{}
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
	}
	if turnedDown {
		failure = nil
	}
	return answers, failure
}
