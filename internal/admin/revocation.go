package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A revocation succeeds only once every member has it. This file guards against what is left: a revocation that has failed, since
// a node was away, and a disk that has gone back to before one. A node that starts lets no named user in until it has heard from
// the root, or from a member whose users are current, or from half of the members.

const (
	// loginPatience is how long a login waits for the users to be current. The Go client waits for longer.
	loginPatience = 2 * time.Second
	// rootsHeadStart spares most nodes asking all the others, and compareAgainAfter spaces out the attempts of the rest.
	rootsHeadStart, compareAgainAfter = 250 * time.Millisecond, 500 * time.Millisecond
)

var errUsersNotCurrent = errors.New("this node may have missed a revocation while it was stopped, and lets no named user in until it reaches the root, " +
	"a node that has, or half of the nodes; the roles' own passwords, such as admin.password, work meanwhile")

// userCheck is the state of compareUsers.
type userCheck struct{ running, passed atomic.Bool }

// usersAreCurrent reports whether the metadata, read afterwards, has every revocation that has succeeded.
func (s *Server) usersAreCurrent() bool {
	return s.node.Load().Confirmed() || s.userCheck.passed.Load()
}

// AwaitUsers comes before a named user's password is checked, and returns why it cannot be.
func (s *Server) AwaitUsers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, loginPatience)
	defer cancel()
	for s.node.Load() == nil || !s.usersAreCurrent() {
		if s.node.Load() != nil && s.userCheck.running.CompareAndSwap(false, true) {
			go s.compareUsers(context.WithoutCancel(ctx))
		}
		if !wait.For(ctx, 5*time.Millisecond) {
			return errUsersNotCurrent
		}
	}
	return nil
}

func (s *Server) compareUsers(ctx context.Context) {
	defer s.userCheck.running.Store(false)
	if time.Sleep(rootsHeadStart); s.usersAreCurrent() {
		return
	}
	reports := s.gather(ctx, s.node.Load().Meta().Nodes())
	if missesNoRevocation(s.node.Load().Meta(), reports) {
		s.userCheck.passed.Store(true)
	}
	time.Sleep(compareAgainAfter)
}

func missesNoRevocation(state *meta.State, reports map[quorum.NodeID]*report) bool {
	members, answered, vouched := 0, 0, false
	for _, n := range state.Nodes() {
		if n.State < meta.Lost {
			members++
		}
		switch r := reports[n.ID]; {
		case r == nil:
		case r.Revision > state.Revision:
			return false
		case n.State < meta.Lost:
			answered++
			vouched = vouched || r.Confirmed || r.UsersCompared
		}
	}
	return vouched || 2*answered >= members
}
