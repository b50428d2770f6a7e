package resp

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file shows connections to operators, and ends them: CLIENT LIST and CLIENT KILL.

// profile is what operators are shown of a connection. Other goroutines may use only the first four fields.
type profile struct {
	id     uint64
	from   string
	born   time.Time
	client atomic.Pointer[monitor.Client]

	library  string
	relays   bool
	sampling sampling
}

func (c *profile) init(id uint64, from string) {
	c.id, c.from, c.born = id, from, time.Now()
	host, _, _ := net.SplitHostPort(from)
	c.client.Store(&monitor.Client{User: auth.DefaultUser, Address: host})
}

// update publishes what the session has become.
func (c *profile) update(s *session) *monitor.Client {
	shown := c.client.Load()
	now := monitor.Client{User: cmp.Or(s.identity.user, auth.DefaultUser), Address: shown.Address, Name: s.name, Library: c.library}
	if c.relays {
		now.Library = monitor.GatewayLibrary
	} else if s.greeted {
		now.Library = "tutti-go"
	}
	if now != *shown {
		shown = new(now)
		c.client.Store(shown)
	}
	return shown
}

func (s *session) needAdmin(what string) *wire.Error {
	if s.role < auth.Admin {
		return wire.Errorf(wire.NoPerm, "%s takes the admin password, or a user with that role", what)
	}
	return nil
}

// serveClient serves CLIENT.
func serveClient(c *conn, args command.Args) *wire.Error {
	switch {
	case wire.Is(args[1], "list"):
		return listClients(c, args[2:])
	case wire.Is(args[1], "kill") && len(args) > 2:
		return killClients(c, args[2:])
	case wire.Is(args[1], "setinfo") && len(args) == 4 && wire.Is(args[2], "lib-name"):
		c.profile.library = strings.ReplaceAll(monitor.Printable(args[3]), " ", "_")
	}
	return c.session.client(c.out, c.id, c.socket, args)
}

// clientFields has what connections can be chosen by.
var clientFields = map[string]func(*conn) string{
	"id":    func(c *conn) string { return strconv.FormatUint(c.id, 10) },
	"addr":  func(c *conn) string { return c.profile.from },
	"laddr": func(c *conn) string { return c.socket.LocalAddr().String() },
	"ip":    func(c *conn) string { return c.profile.client.Load().Address },
	"user":  func(c *conn) string { return c.profile.client.Load().User },
	"name":  func(c *conn) string { return c.profile.client.Load().Name },
	"type":  func(*conn) string { return "normal" },
}

// chooseClients returns the connections that pass all of some filters, the oldest first.
func chooseClients(asker *conn, filters command.Args, skipMe bool) ([]*conn, *wire.Error) {
	if len(filters)%2 != 0 || len(filters) > 2*(len(clientFields)+1) {
		return nil, command.ErrSyntax
	}
	asker.profile.update(&asker.session)
	s := asker.server
	s.mu.Lock()
	chosen := slices.Collect(maps.Keys(s.conns))
	s.mu.Unlock()
	for filter := range slices.Chunk(filters, 2) {
		var word wire.Word
		name, value := string(word.Lower(filter[0])), string(filter[1])
		if name == "type" || name == "skipme" {
			value = strings.ToLower(value)
		}
		switch field := clientFields[name]; {
		case field != nil:
			chosen = slices.DeleteFunc(chosen, func(c *conn) bool { return field(c) != value })
		case name == "skipme" && (value == "yes" || value == "no"):
			skipMe = value == "yes"
		default:
			return nil, wire.Errorf(wire.Err, "syntax error: choose clients by ID, ADDR, LADDR, IP, USER, NAME, TYPE or SKIPME yes|no")
		}
	}
	slices.SortFunc(chosen, func(a, b *conn) int { return cmp.Compare(a.id, b.id) })
	return slices.DeleteFunc(chosen, func(c *conn) bool { return skipMe && c == asker || c.budget.Evicted() }), nil
}

func listClients(c *conn, filters command.Args) *wire.Error {
	chosen, err := chooseClients(c, filters, false)
	if err != nil {
		return err
	}
	var lines strings.Builder
	for _, other := range chosen {
		var stats monitor.Stats
		other.counters.AddTo(&stats)
		client, age := other.profile.client.Load(), time.Since(other.profile.born)
		fmt.Fprintf(&lines, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=N db=0 user=%s lib-name=%s tot-cmds=%d\n",
			other.id, other.profile.from, other.socket.LocalAddr(), client.Name, age/time.Second,
			min(age, time.Since(other.replies.lastSent()))/time.Second, client.User, client.Library, stats.TotalCommands())
		if !c.budget.Cover(&c.replyLoan, lines.Cap()) {
			return budget.ErrNoBuffer
		}
	}
	c.out.Verbatim(lines.String())
	return nil
}

// killClients ends connections as a shutdown would, so a write that has started still gets its true reply.
func killClients(c *conn, filters command.Args) *wire.Error {
	if err := c.needAdmin("CLIENT KILL"); err != nil {
		return err
	}
	oldForm := len(filters) == 1
	if oldForm {
		filters = command.Args{[]byte("addr"), filters[0]}
	}
	chosen, err := chooseClients(c, filters, !oldForm)
	if err != nil {
		return err
	}
	c.server.Log.Info("an operator ends connections", "caller", c.profile.client.Load().User, "from", c.profile.from,
		"filters", fmt.Sprintf("%.96q", filters), "connections", len(chosen))
	for _, other := range chosen {
		if other == c {
			c.quitting = true
		} else {
			other.counters.Killed.Store(true)
			other.evict()
		}
	}
	switch {
	case !oldForm:
		c.out.Int(int64(len(chosen)))
	case len(chosen) == 0:
		return wire.Errorf(wire.Err, "No such client")
	default:
		c.out.OK()
	}
	return nil
}

// blameOperator returns an eviction's notice with the true cause, if that was CLIENT KILL.
func (c *conn) blameOperator(notice *wire.Error) *wire.Error {
	if c.counters.Killed.Load() && (notice == errEvicted || notice == budget.ErrNoBuffer) {
		return wire.Errorf(notice.Code, "an operator has ended this connection, so nothing more will be run from it")
	}
	return notice
}
