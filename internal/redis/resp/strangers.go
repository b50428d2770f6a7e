package resp

import (
	"context"
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A stranger is a connection that has not authenticated. These bound what strangers can cost.
const (
	maxStrangers = 1024
	// strangerGrace is how long a stranger keeps its place whoever else wants it. Without it, a
	// storm of honest clients would push each other out before any had finished its handshake.
	strangerGrace = 100 * time.Millisecond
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

// visit is a stretch of a connection's life as a stranger. It begins when the connection is
// accepted or gives up its role, and nothing that a stranger sends can prolong it.
type visit struct {
	conn   *conn
	source netip.Addr
	began  time.Time
	// time ends when the stranger has had Config.Patience, or loses its place.
	time   context.Context
	cancel context.CancelFunc

	// These belong to the connection's goroutine.
	requests, bytes int
}

// strangers is the visits under way. The server's lock covers it.
type strangers struct {
	bySource map[netip.Addr][]*visit // oldest first, and never empty
	count    int
}

func (s *strangers) add(c *conn) *visit {
	v := &visit{conn: c, source: c.address, began: time.Now()}
	v.time, v.cancel = context.WithTimeout(context.Background(), c.server.Patience)
	if s.bySource == nil {
		s.bySource = make(map[netip.Addr][]*visit)
	}
	s.bySource[v.source] = append(s.bySource[v.source], v)
	s.count++
	return v
}

// remove ends a visit, unless it has ended already.
func (s *strangers) remove(v *visit) {
	v.cancel()
	visits := s.bySource[v.source]
	switch i := slices.Index(visits, v); {
	case i < 0:
		return
	case len(visits) == 1:
		delete(s.bySource, v.source)
	default:
		s.bySource[v.source] = slices.Delete(visits, i, i+1)
	}
	s.count--
}

// firstToGo returns the oldest visit of the source that has the most, or nil if there is none. So
// a machine that floods the port pushes out only its own connections.
func (s *strangers) firstToGo() *visit {
	var most []*visit
	for _, visits := range s.bySource {
		winsTie := len(visits) == len(most) && visits[0].began.Before(most[0].began)
		if len(visits) > len(most) || winsTie {
			most = visits
		}
	}
	if most == nil {
		return nil
	}
	return most[0]
}

// setRole gives the connection a role, and begins or ends its visit to match.
func (c *conn) setRole(role auth.Role) {
	c.role = role
	if (role == auth.None) == (c.visit != nil) {
		return
	}
	s := c.server
	s.mu.Lock()
	if role == auth.None {
		c.visit = s.strangers.add(c)
	} else {
		s.strangers.remove(c.visit)
		c.visit = nil
	}
	s.mu.Unlock()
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
	authenticate := func() (role auth.Role) {
		role, refusal = check()
		return role
	}
	wait := context.Background()
	if c.visit != nil {
		wait = c.visit.time
	}
	wait, cancel := context.WithTimeout(wait, s.Patience)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	role, err := s.Guesses.Attempt(wait, c.socket.RemoteAddr().String(), authenticate)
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
	c.budget.account.Move(c.chargedAs)
	c.setRole(role)
	return nil
}
