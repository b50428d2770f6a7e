package gateway

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// The nodes check every command that reaches them. A gateway learns its callers' rights for what it serves by itself,
// such as its cache of scripts, and to close the connections of a user who has been revoked.

const (
	// askNextAfter is how long a node has to tell of an account's rights before another is asked too.
	askNextAfter = 100 * time.Millisecond
	// unreachableAfter is how long all the nodes have, before one with older users is believed.
	unreachableAfter = 700 * time.Millisecond
	// unknownRevision is newer than any, so that all the nodes are asked.
	unknownRevision = meta.Revision(math.MaxUint64)
)

// verdict is what nodes have said of an account's credentials. It is zero if none has answered.
type verdict struct {
	role     auth.Role
	prefixes auth.Prefixes
	// wrong is set if they were refused.
	wrong bool
	// revision is that of the list of users that has judged them. It is zero for a role's own password.
	revision meta.Revision
	// outdated is set if a node that has not answered may have a newer list.
	outdated bool
	// from is the place of the node among the client's addresses.
	from int
}

func (v verdict) given() bool { return v.wrong || v.role != auth.None }

// withdraws reports whether rights that were granted earlier no longer hold.
func (v verdict) withdraws(rights auth.Rights) bool {
	return v.wrong || v.role != auth.None && (v.role != rights.Role || !slices.Equal(v.prefixes, rights.Prefixes))
}

// askRights goes through the nodes, from a place among the client's addresses, until one accepts the credentials or two refuse
// them. One refusal is believed only if no other node answers, since a node may not have heard of a new password yet.
// A node is passed over if its users are older than another's, or than newest. If that is so of all that can be reached, the best of them counts.
func askRights(ctx context.Context, cluster *client.Client, first int, newest meta.Revision) verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addrs := cluster.Addrs()
	answers := make(chan verdict, len(addrs))
	var best verdict
	judged, refused := 0, 0
	var unreachable <-chan time.Time
	for asked, answered, wanted := 0, 0, 1; answered < len(addrs) && ctx.Err() == nil; wanted++ {
		for ; asked < min(wanted, len(addrs)); asked++ {
			at := (first + asked) % len(addrs)
			go func() {
				v := readVerdict(cluster.DoAt(ctx, addrs[at], "TUTTI.ROLE"))
				v.from = at
				answers <- v
			}()
		}
		if asked == len(addrs) && best.given() && unreachable == nil {
			unreachable = time.After(unreachableAfter)
		}
		select {
		case v := <-answers:
			answered++
			if !v.given() {
				continue
			}
			if judged++; v.wrong {
				refused++
			}
			if v.revision >= best.revision {
				best = v
			}
			if best.revision >= newest && (!best.wrong || refused > 1) || judged == len(addrs) {
				return best
			}
			if v.revision < newest {
				wanted++ // Many may be cut off together.
			}
		case <-time.After(askNextAfter):
			if best.given() && best.revision < newest {
				wanted = len(addrs)
			}
		case <-unreachable:
			answered = len(addrs)
		case <-ctx.Done():
		}
	}
	if best.outdated = best.revision < newest; best.outdated && ctx.Err() != nil {
		return verdict{}
	}
	return best
}

// revisionProbe finds the newest revision of the users, by asking another node each time. So the accounts can each keep to
// one node, and still notice when that has been cut off.
type revisionProbe struct{ place, newest atomic.Uint64 }

// look is given a named user's client. It returns the newest revision that any node has shown.
func (s *revisionProbe) look(ctx context.Context, cluster *client.Client) meta.Revision {
	ctx, cancel := context.WithTimeout(ctx, 3*askNextAfter)
	defer cancel()
	known := s.newest.Load()
	if v := askRights(ctx, cluster, int(s.place.Add(1)), meta.Revision(known)); v.given() && !v.outdated {
		s.newest.CompareAndSwap(known, uint64(v.revision))
	}
	return meta.Revision(s.newest.Load())
}

// note takes in a revision that a node has shown to somebody else.
func (s *revisionProbe) note(revision meta.Revision) {
	for known := s.newest.Load(); known < uint64(revision) && !s.newest.CompareAndSwap(known, uint64(revision)); {
		known = s.newest.Load()
	}
}

func readVerdict(reply any, err error) (v verdict) {
	if refusal := nodeError(err); refusal != nil {
		return verdict{wrong: refusal.Code == wire.WrongPass, revision: auth.RevisionIn(refusal.Text)}
	}
	if list, _ := reply.([]any); len(list) > 1 {
		revision, _ := list[1].(int64)
		reply, v.revision = list[0], meta.Revision(revision)
		for _, item := range list[2:] {
			prefix, _ := item.(string)
			v.prefixes = append(v.prefixes, prefix)
		}
	}
	name, _ := reply.(string)
	v.role = auth.RoleNamed(name)
	return v
}
