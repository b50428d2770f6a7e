package resp

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"

	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/auth"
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
)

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

// setRole gives the connection a role, and begins or ends its visit to match.
func (c *conn) setRole(role auth.Role) {
	c.role = role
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
		return nil
	}
	check := c.executor.prepareLogin(user, password)
	refusal := errWrongPass
	authenticate := func() (role auth.Role, judged bool) {
		role, refusal = check()
		return role, refusal == nil || refusal.Code == wire.WrongPass
	}
	wait := s.life
	if c.visit != nil {
		wait = c.visit.Context
	}
	wait, cancel := context.WithTimeout(wait, s.Patience)
	defer cancel()
	// This is mostly waiting, for other logins or for the cluster.
	c.budget.member.Stop()
	role, err := s.Guesses.AttemptRemotely(wait, c.socket.RemoteAddr().String(), authenticate)
	c.budget.member.Start()
	c.budget.member.Charge(perWaking)
	switch {
	case err != nil:
		c.drop()
		return wire.Errorf(wire.TryAgain, "the password was not checked: too many wrong ones are coming from this address, or the node is shutting down")
	case role == auth.None:
		c.wrongPasswords++
		if c.wrongPasswords == maxWrongPasswords {
			c.drop()
		}
		return refusal
	}
	c.chargedAs.Password = sha256.Sum256([]byte(password))
	c.budget.move(c.chargedAs)
	c.setRole(role)
	return nil
}
