package resp

import (
	"context"
	"errors"
	"os"

	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A stranger is a connection that has not authenticated. These, and the server's lobby, bound what strangers can cost.
const (
	// maxStrangerRequests also keeps a stranger's replies within its allowance.
	maxStrangerRequests = 64
	maxStrangerBytes    = 16 << 10
	// maxWrongPasswords is for the whole life of a connection, authenticated or not.
	maxWrongPasswords = 5
)

var (
	errSilent    = wire.Errorf(wire.NoAuth, "Authentication took too long.")
	errTalkative = wire.Errorf(wire.NoAuth, "Authentication required, and too much was sent without it.")
	errNoUsers   = wire.Errorf(wire.WrongPass, "invalid username-password pair or user is disabled. This cluster checks no passwords, and so has no users")
	// errUsersUnconfirmed keeps a client from giving up a password that was added while this node was away.
	errUsersUnconfirmed = wire.Errorf(wire.TryAgain, "this node knows no such user and password, but the root has not yet confirmed its list of users")
)

// ErrWrongAgain is a gateway's answer to credentials that the cluster keeps refusing. They are no new guess, and delay nobody.
var ErrWrongAgain = wire.Errorf(wire.WrongPass, "%s", ErrWrongPass.Text)

// AsMiss returns what the refusal of a login counts as.
func AsMiss(refusal *wire.Error) auth.Miss {
	switch {
	case refusal == ErrWrongAgain:
		return auth.WrongAgain
	case refusal == nil || refusal.Code == wire.WrongPass:
		return auth.Wrong
	}
	return auth.Unjudged
}

// FitsLogin reports whether a node would read an AUTH with these credentials from a stranger.
func FitsLogin(user, password string) bool {
	if len(user)+len(password) > strangerLimits.Bytes {
		return false
	}
	request := wire.AppendBulk(wire.AppendBulk([]byte("*3\r\n"), "AUTH"), password)
	if user != "" {
		request = wire.AppendBulk(request, user)
	}
	return len(request) <= strangerLimits.Bytes
}

// refusalOf returns a node's answer to a user whose password it does not know.
func refusalOf(node Backend, user string) *wire.Error {
	switch {
	case auth.IsBuiltIn(user):
		return ErrWrongPass
	case !node.Confirmed():
		return errUsersUnconfirmed
	}
	return wire.Errorf(wire.WrongPass, "%s", auth.AsOf(ErrWrongPass.Text, root.UsersRevision(node.Meta())))
}

// visit is a stretch of a connection's life as a stranger. It begins when the connection is accepted or gives up its role.
type visit struct {
	*admit.Visit
	requests, bytes int
}

func newVisit(c *conn) *visit {
	s := c.server
	return &visit{Visit: s.lobby.Enter(s.life, c.address, func() {
		s.mu.Lock()
		s.takePlace(c)
		s.mu.Unlock()
		c.cutOff()
	})}
}

// shakeHands comes before all else. Where there are no passwords, it is all that a stranger has to do.
func (v *visit) shakeHands(c *conn) {
	switch err := v.Handshake(c.socket); {
	case err == nil:
		c.setRole(c.role)
	case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
		c.drop()
	default:
		c.quitting = true
	}
}

// setRole gives the connection a role, with the prefixes of its identity, and begins or ends its visit to match.
func (c *conn) setRole(role auth.Role) {
	if c.role = role; c.local != nil {
		if c.local.tx.Pass.Prefixes = nil; c.identity.confined() {
			c.local.tx.Pass.Prefixes = c.identity.prefixes
		}
	}
	if (role == auth.None) == (c.visit != nil) {
		return
	}
	if role == auth.None {
		c.visit = newVisit(c)
	} else {
		c.visit.Leave(true)
		c.visit = nil
	}
	c.setDeadline()
}

// login checks a password, once it is this client's turn.
func (c *conn) login(user, password string) *wire.Error {
	s := c.server
	if !s.checksPasswords() {
		if !auth.IsBuiltIn(user) {
			return errNoUsers
		}
		return nil
	}
	check := c.executor.prepareLogin(user, password)
	refusal := ErrWrongPass
	authenticate := func() (grant *auth.Grant, _ auth.Miss) {
		grant, refusal = check()
		return grant, AsMiss(refusal)
	}
	wait := s.life
	if c.visit != nil {
		wait = c.visit.Context
	}
	wait, cancel := context.WithTimeout(wait, s.Patience)
	defer cancel()
	// This is mostly waiting, for other logins or for the cluster.
	c.budget.Member.Stop()
	if s.AwaitUsers != nil && !auth.IsBuiltIn(user) {
		if err := s.AwaitUsers(wait); err != nil {
			check = func() (*auth.Grant, *wire.Error) { return nil, wire.Errorf(wire.TryAgain, "%v", err) }
		}
	}
	grant, err := s.Guesses.AttemptRemotely(wait, c.socket.RemoteAddr().String(), authenticate)
	c.budget.Member.Start()
	c.budget.Member.Charge(budget.PerWaking)
	switch {
	case err != nil:
		c.drop()
		return wire.Errorf(wire.TryAgain, "the password was not checked: too many wrong ones are coming from this address, or the node is shutting down")
	case grant == nil:
		c.wrongPasswords++
		if c.wrongPasswords == maxWrongPasswords {
			c.drop()
		}
		return refusal
	}
	c.chargedAs.User = grant.User
	c.budget.Move(c.chargedAs)
	c.identity.assume(user, grant, c.evict)
	c.setRole(grant.Role)
	return nil
}
