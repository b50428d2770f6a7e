package admin

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// This file keeps a revoked password from working at a node that was stopped at the time, without needing the root.
// A revocation succeeds once it is on the disks of most members, and all the others are stopped. So a node that starts
// finds it at any member whose users are current, and among any half of the members. Until then it lets no named user in.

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
	answered, vouched := 0, false
	for _, n := range state.Nodes() {
		switch r := reports[n.ID]; {
		case r == nil:
		case r.Revision > state.Revision:
			return false
		case n.State < meta.Lost:
			answered++
			vouched = vouched || r.Confirmed || r.UsersCompared
		}
	}
	return vouched || 2*answered >= countMembers(state.Nodes())
}

func countMembers(nodes []*meta.Node) (members int) {
	for _, n := range nodes {
		if n.State < meta.Lost {
			members++
		}
	}
	return members
}

// findStopped names those of the unheard nodes that will have a change before they next let a named user in. It must come
// after the others have it, or one of those could tell a node that has since started that it lacks nothing.
func (s *Server) findStopped(ctx context.Context, all, unheard []*meta.Node, running func(*meta.Node) bool) (stopped []string) {
	if 2*countMembers(unheard) >= countMembers(all) {
		return nil
	}
	var mu sync.Mutex
	s.askOthers(unheard, func(n *meta.Node, _ time.Duration) {
		// An older release may let users in as soon as it starts, and only the stamp keeps the node from going back to one.
		if n.Versions.Stamp >= compat.Base && !running(n) && listensNowhere(ctx, n) {
			mu.Lock()
			defer mu.Unlock()
			stopped = append(stopped, n.Name)
		}
	})
	slices.Sort(stopped)
	return stopped
}

// listensNowhere reports whether a node's machine refuses connections to all its ports. Silence shows nothing.
func listensNowhere(ctx context.Context, n *meta.Node) bool {
	dialer := net.Dialer{Timeout: reportTimeout}
	for _, addr := range []string{n.ClientAddr, n.PeerAddr, n.HTTPAddr} {
		conn, err := dialer.DialContext(ctx, "tcp", addr)
		if err == nil {
			conn.Close()
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return false
		}
	}
	return true
}
