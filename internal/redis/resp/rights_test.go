package resp

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/command"
)

// withUsers has ann, who is confined, and bob, who is not. Any password will do.
func withUsers() (Config, map[string]*auth.Grant) {
	grants := map[string]*auth.Grant{
		"ann": auth.NewGrant(auth.Rights{User: "ann", Role: auth.Write, Prefixes: auth.Prefixes{"{a}ann:", "cart"}}),
		"bob": auth.NewGrant(auth.Rights{User: "bob", Role: auth.Write}),
	}
	return Config{Authenticate: func(user, _ string) *auth.Grant { return grants[user] }}, grants
}

func TestPrefixesHoldOnEveryWayToAKey(t *testing.T) {
	t.Parallel()
	cfg, _ := withUsers()
	f := start(t, cfg)
	f.dial().script(`
		ACL WHOAMI => NOAUTH...
		AUTH bob x => OK
		SET {a}bob secret => OK
		HELLO 2 AUTH ann x => [server tutti...
		ACL WHOAMI => ann
		SET {a}ann:1 own => OK
		GET {a}bob => NOPERM No permissions to access a key...
		GET {a}ann => NOPERM...
		MGET {a}ann:1 {a}bob => NOPERM...
		COPY {a}bob {a}ann:2 => NOPERM...
		RENAME {a}ann:1 {a}bob => NOPERM...
		ONCE {a}bob DEL {a}ann:1 => NOPERM...
		ONCE {a}ann:r GETDEL {a}bob => NOPERM...
		ONCE {a}ann:r EVAL return(redis.call(ARGV[2],ARGV[1])) 0 {a}bob GET => NOPERM...
		CAS.DO {a}ann:r IFEQ {a}bob secret => NOPERM...
		CAS.DO {a}ann:r TAKE {a}bob {a}ann:2 1 => NOPERM...
		POOL.TAKE {a}bob {a}ann:2 1 => NOPERM...
		TUTTI.LOOK {a}ann:1 x READ {a}bob => NOPERM...
		TUTTI.PREPARE {a}ann:1 x DEL {a}bob => NOPERM...
		TUTTI.DECIDE {a}bob x => NOPERM...
		TUTTI.TELL TUTTI.FORGET {a}ann:1 x TUTTI.FORGET {a}bob x => NOPERM...
		MULTI => OK
		DEL {a}ann:1 => QUEUED
		DEL {a}bob => NOPERM...
		EXEC => EXECABORT...
		EVAL return(1) 1 {a}bob => NOPERM...
		TUTTI.SCAN 196608 COUNT 1000 => [262144 [{a}ann:1]]
		TUTTI.COUNT 0 => NOPERM...
		SCRIPT FLUSH => NOPERM...
		TUTTI.EXEC 2 GET {a}ann:1 2 DEL {a}bob => NOPERM...
		AUTH nobody x => WRONGPASS...
		GET {a}bob => NOPERM...
		AUTH bob x => OK
		MGET {a}bob {a}ann:1 => [secret own]`)
	ann := f.dial()
	ann.script("AUTH ann x => OK")
	framed := ann.frames()
	for _, r := range []mux.Request{by(2000), relayed, costly} {
		framed.run(r, "GET {a}ann:1, GET {a}bob, DEL {a}bob => answered own, barred NOPERM..., barred NOPERM...\nGET {a}bob => barred NOPERM...")
	}
}

func TestPrefixesHoldOnAClaimsPool(t *testing.T) {
	t.Parallel()
	cfg, _ := withUsers()
	start(t, cfg).dial().script(`
		AUTH bob x => OK
		POOL.TAKE {a}bob {a}ann:1 2 OF 9 PX 600000 => [...
		POOL.TAKE {a}ann:pool {a}ann:2 2 OF 9 PX 600000 => [...
		AUTH ann x => OK
		PERSIST {a}ann:1 => GUARDED the key is a claim on a pool that starts with none...
		PERSIST {a}ann:2 => 1`)
}

func TestPrefixesHoldOnWhatAGatewayServesItself(t *testing.T) {
	t.Parallel()
	_, grants := withUsers()
	start(t, Config{Gateway: &fakeGateway{grants: grants}}).dial().script(`
		AUTH ann x => OK
		CAS.WAIT 0 {a}ann:1 0 {a}bob 0 => NOPERM...
		DBSIZE => NOPERM User ann has no permissions...
		SUBSCRIBE watch:cart watch:car => NOPERM...`)
}

func TestAScriptStopsAtAKeyOutsideItsCallersPrefixes(t *testing.T) {
	t.Parallel()
	cfg, _ := withUsers()
	c := start(t, cfg).dial()
	c.ask("AUTH ann x", "OK")
	for key, reply := range map[string]string{"{a}ann:2": "OK", "{a}bob": "NOPERM..."} {
		c.Write(encode("EVAL", "redis.call('incr', KEYS[1]) return redis.pcall('set', ARGV[1], 1)", "1", "{a}ann:1", key))
		c.expect(reply)
	}
	c.script("AUTH bob x => OK\nEXISTS {a}bob => 0\nGET {a}ann:1 => 1")
}

// Prefixes are checked on the keys that a command declares. This looks for one that uses any other argument as a key:
// it would change that key, or answer differently where the key exists.
func TestNoCommandUsesAKeyThatItDoesNotDeclare(t *testing.T) {
	t.Parallel()
	const own, foreign, mostArgs = "{a}ann:1", "{a}bob", 6
	cfg, _ := withUsers()
	with, without := start(t, cfg).dial(), start(t, cfg).dial()
	with.script("AUTH bob x => OK\nSET {a}bob 77 => OK\nAUTH ann x => OK")
	without.script("AUTH bob x => OK\nSET {a}other 77 => OK\nAUTH ann x => OK")
	var try func(spec *command.Spec, request string, args int)
	try = func(spec *command.Spec, request string, args int) {
		call := command.Call{Spec: spec}
		for arg := range strings.FieldsSeq(request) {
			call.Args = append(call.Args, []byte(arg))
		}
		ann := identity{prefixes: auth.Prefixes{own}}
		if spec.Accepts(1+args) && strings.Contains(request, foreign) && ann.permitKeys(&call) == nil {
			with.send(request)
			without.send(request)
			if a, b := with.reply(), without.reply(); a != b {
				t.Fatalf("%s gives %s or %s", request, a, b)
			}
		}
		next := []string{own, foreign, "1"}
		if args == 0 {
			next = append(next, "OR")
		}
		for _, arg := range next {
			if args < mostArgs {
				try(spec, request+" "+arg, args+1)
			}
		}
	}
	for _, spec := range command.All {
		try(spec, spec.Name, 0)
	}
	with.script("AUTH bob x => OK\nGET {a}bob => 77\nTTL {a}bob => -1")
	without.script("AUTH bob x => OK\nEXISTS {a}bob => 0")
}

func TestANewCommandIsClosedToAUserWithPrefixes(t *testing.T) {
	ann := identity{prefixes: auth.Prefixes{"ann"}}
	for _, name := range []string{"randomkey", "client", "cluster"} {
		call := command.Call{Spec: &command.Spec{Name: name}, Args: command.Args{[]byte(name), []byte("novel")}}
		if ann.permit(&call, nil) == nil {
			t.Errorf("%s is open", call.Args)
		}
	}
	for name, subcommands := range keyless {
		if h := lookup([]byte(name)); h == nil || subcommands != nil && h.Accepts(1) {
			t.Errorf("%s is listed, but does not exist or needs no subcommand", name)
		}
	}
}

func TestAStreamKeepsToItsPrefixesAndEndsWithItsPassword(t *testing.T) {
	t.Parallel()
	cfg, grants := withUsers()
	node := &watchedNode{fakeNode: newFakeNode(), hub: watch.NewHub(func() {})}
	node.feed, cfg.Backend = node.hub.NewFeed(0), node
	f := &fixture{t: t, Server: NewServer(cfg)}
	defer f.Shutdown(t.Context())
	near, far := net.Pipe()
	f.admit(far)
	c := f.greet(f.newClient(near))
	c.script(fmt.Sprintf(`
		AUTH ann x => OK
		TUTTI.STREAM {a} => OK
		TUTTI.WATCH %d => NOPERM...
		TUTTI.AWAIT 1 {a}ann:1 0 {a}bob 0 => NOPERM...`, watchedEnsemble))
	grants["ann"].Revoke()
	c.expect("GOODBYE " + revokedText)
}

func TestARevocationClosesJustTheConnectionsThatStillUseThePassword(t *testing.T) {
	t.Parallel()
	cfg, grants := withUsers()
	f, far := startPair(t, cfg)
	idle, smart, tunnel, moved := f.connect(), f.dial(), f.dial(), f.dial()
	idle.script("AUTH ann x => OK")
	smart.script("AUTH ann x => OK\nTUTTI.CLOCK => 1000")
	moved.script("AUTH ann x => OK\nAUTH bob x => OK")
	tunnel.ask("AUTH bob x", "OK")
	tunnel.ask("TUTTI.TUNNEL "+far.address, "OK")
	tunnel.greet()
	tunnel.script("AUTH ann x => OK\nGET {a}bob => NOPERM...")
	grants["ann"].Revoke()
	for c, code := range map[*testClient]string{idle: "NOAUTH", smart: "GOODBYE", tunnel: "GOODBYE"} {
		c.expect(code + " " + revokedText)
		if rest, err := io.ReadAll(c); len(rest) > 0 || err != nil {
			t.Errorf("then came %q, and %v", rest, err)
		}
	}
	moved.script("ACL WHOAMI => bob")
}

func TestWithoutPasswordsNobodyPassesForANamedUser(t *testing.T) {
	t.Parallel()
	start(t, Config{}).dial().script(`
		AUTH x => ERR AUTH <password> called without any password configured...
		AUTH default x => OK
		AUTH ann x => WRONGPASS...
		HELLO 2 AUTH ann x => WRONGPASS...
		ACL WHOAMI => default`)
}

// The key has the last of the prefixes.
func BenchmarkPrefixes(b *testing.B) {
	for _, count := range []int{1, 32} {
		var ann identity
		for i := count; i > 0; i-- {
			ann.prefixes = append(ann.prefixes, fmt.Sprintf("{event%02d:", i))
		}
		call := command.Call{Spec: lookup([]byte("get")).Spec, Args: command.Args{[]byte("get"), []byte("{event01:row7}:a")}}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if ann.permit(&call, nil) != nil {
					b.Fatal("it is refused")
				}
			}
		})
	}
}
