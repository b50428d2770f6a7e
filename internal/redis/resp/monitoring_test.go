package resp

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

func (c *testClient) matches(request, pattern string) {
	c.t.Helper()
	c.send(request)
	if got := c.reply(); !regexp.MustCompile("(?s)" + pattern).MatchString(got) {
		c.t.Errorf("%s => %q, want %q", request, got, pattern)
	}
}

// startWithOperator returns connections of an admin, and of the two users of withUsers.
func startWithOperator(t *testing.T) (f *fixture, root, bob, ann *testClient) {
	t.Parallel()
	cfg, grants := withUsers()
	grants["root"] = auth.NewGrant(auth.Rights{User: "root", Role: auth.Admin})
	f = start(t, cfg)
	login := func(user string) *testClient {
		c := f.dial()
		c.ask("AUTH "+user+" x", "OK")
		return c
	}
	return f, login("root"), login("bob"), login("ann")
}

func TestInfoSaysOfHowManyEnsemblesItsKeysAre(t *testing.T) {
	_, _, bob, _ := startWithOperator(t)
	bob.matches("INFO coverage", "keyspace_ensembles:3\r\ncluster_ensembles:[1-9]")
}

func TestWhoMaySeeAndEndOtherClients(t *testing.T) {
	f, root, _, ann := startWithOperator(t)
	bob := f.connect() // as an operator's own tool would
	bob.ask("AUTH bob x", "OK")
	ann.script("CLIENT LIST => NOPERM...\nCLIENT KILL ID 1 => NOPERM...\nSLOWLOG GET => NOPERM...")
	ann.matches("INFO memory keyspace", "^$")
	bob.matches("INFO", "used_memory:3145728\r.*maxmemory:1073741824\r.*# Keyspace\r\ndb0:keys=7,expires=2,")
	bob.script("CLIENT SETNAME till => OK\nCLIENT KILL ID 1 => NOPERM...\nSLOWLOG RESET => NOPERM...")
	bob.Write(encode("CLIENT", "SETINFO", "LIB-NAME", "a b\nid=9\x1b"))
	bob.expect("OK")
	root.matches("CLIENT LIST USER bob NAME till", `^id=4 addr=\S+ laddr=\S+ name=till .* user=bob lib-name=a_b\\nid=9\\x1b tot-cmds=6\n$`)
	bob.matches("CLIENT LIST TYPE NORMAL", "^id=1 .*\nid=2 .*\nid=3 ")
	root.script(`
		CLIENT KILL 192.0.2.1:1 => ERR No such client
		CLIENT KILL USR bob => ERR syntax error...
		CLIENT KILL USER bob ID => ERR syntax error
		CLIENT KILL USER bob NAME other => 0
		CLIENT KILL USER root => 0`)
}

func TestAKilledClientLearnsWhatBecameOfItsWrite(t *testing.T) {
	f, root, bob, ann := startWithOperator(t)
	f.node.stall(true)
	bob.send("SET a 1")
	f.await("the write", func() bool { return f.node.pending() == 1 })
	root.ask("CLIENT KILL USER bob", "1")
	f.node.stall(false)
	bob.expect("OK", "GOODBYE an operator has ended...", "closed")
	ann.ask("PING", "PONG")
}

func TestTheSlowLogHasKeysButNoValues(t *testing.T) {
	f, root, bob, _ := startWithOperator(t)
	bob.ask("CLIENT SETNAME till", "OK")
	f.node.stall(true)
	bob.Write(encode("SET", "{a}\x1b[2J", "secret"))
	f.await("the write", func() bool { return f.node.pending() == 1 })
	time.Sleep(monitor.SlowAfter)
	f.node.stall(false)
	bob.expect("OK")
	root.matches("SLOWLOG GET -1", `^\[\[0 \d+ \d{5,} \[SET \{a\}\\x1b\[2J\] \S+ till\]\]$`)
	root.script("SLOWLOG LEN => 1\nSLOWLOG GET -2 => ERR count...\nSLOWLOG RESET => OK\nSLOWLOG GET => []")
}

func TestSamplesNameTagsAndClients(t *testing.T) {
	f, root, bob, _ := startWithOperator(t)
	bob.ask("CLIENT SETNAME till", "OK")
	gateway := root.frames()
	f.TakeHottest(0)
	f.dial().ask("GET {stranger}", "NOAUTH...")
	bob.script("GET {a}1 => nil\nSET x{a}2 1 => OK\nGET {a}3 => nil\nhunter2 => ERR...")
	bob.Write(encode("GET", "\u202e"+strings.Repeat("k", 200)))
	bob.reply()
	gateway.run(relayed, "GET {a}1, GET {a}3 => answered nil, answered nil")
	h := f.TakeHottest(9)
	if len(h.Tags) != 2 || h.Tags[0].Of != "{a}" || h.Tags[0].Requests != 5 || h.Tags[0].Writes != 1 || h.Tags[1].Of != `\u202e`+strings.Repeat("k", 93)+"..." {
		t.Errorf("the tags are %+v", h.Tags)
	}
	if len(h.Clients) != 2 || h.Clients[0].Of != (monitor.Client{User: "bob", Address: "127.0.0.1", Name: "till", Library: "tutti-go"}) || h.Clients[1].Of.Library != monitor.GatewayLibrary || h.Total.Requests != 7 {
		t.Errorf("the clients are %+v, of %+v", h.Clients, h.Total)
	}
}

func TestStagesAddUpToAWritesTime(t *testing.T) {
	for synced, want := range map[bool][4]time.Duration{true: {10, 20, 40, 30}, false: {10, 60, 0, 30}} {
		tr := monitor.Trace{Trace: kv.Trace{Started: 110, Committed: 170}, Weight: 3}
		if synced {
			tr.Synced = 130
		}
		var times monitor.StageTimes
		times.Observe(&tr, 100, 200)
		var got monitor.Stages
		for i := range got {
			if times[i].AddTo(&got[i]); got[i].Count() != 3 || got[i].Mean() != want[i] {
				t.Errorf("synced %v: %s is %+v", synced, monitor.StageNames[i], got[i])
			}
		}
	}
}
