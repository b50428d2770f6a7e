package resp

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// The keys a, b and c lie in slots 15495, 3300 and 7365, of ensembles 3, 0 and 1.

func TestHandshake(t *testing.T) {
	start(t, Config{}).dial().script(`
		GET a => nil
		HELLO 4 => NOPROTO ...
		HELLO 3 SETNAME box => map[server tutti version 7.2.0 proto 3 id 1 mode cluster role master modules []]
		GET a => null
		CLIENT GETNAME => box
		CLIENT SETINFO LIB-NAME x => OK
		CLIENT PAUSE 1 => ERR unknown subcommand ...
		CONFIG GET append* => map[appendonly yes appendfsync always]
		COMMAND INFO get lpush => [[get 2 [fast readonly] 1 1 1 [] [] [] []] null]
		COMMAND GETKEYS CAS.SET a 0 x b 0 y PX 5 => [a b]
		COMMAND GETKEYS MSETEX 2 a x b y PX 5 => [a b]
		SELECT 1 => ERR ...
		LPUSH a b => ERR unknown command 'LPUSH': every value in Tutti is a string, and lists are out of scope
		KEYS * => ERR unknown command 'KEYS': use SCAN ...
		PUBLISH a b => ERR unknown command 'PUBLISH': Tutti has no channels...
		GET => ERR wrong number of arguments for 'get' command
		MGET a b => CROSSSLOT ...
		RESET => RESET
		GET a => nil
		QUIT => OK
		PING => closed`)
}

func TestNothingCanBeCached(t *testing.T) {
	start(t, Config{}).dial().script(`
		CLIENT TRACKING ON => ERR Tutti does not support client-side caching...
		CLIENT TRACKING ON OPTIN => OK
		CLIENT CACHING YES => ERR ...
		GET a => ERR Tutti does not support client-side caching...
		GET a => nil
		CLIENT CACHING YES => ERR ...
		MULTI => OK
		PTTL a => ERR ...
		GET a => ERR ...
		EXEC => EXECABORT ...
		GET a => nil`)
}

func TestRoles(t *testing.T) {
	roles := map[string]auth.Role{"default r": auth.Read, "app w": auth.Write}
	f := start(t, Config{Authenticate: granting(func(user, password string) auth.Role { return roles[user+" "+password] })})
	f.dial().script(`
		GET a => NOAUTH ...
		CLUSTER SLOTS => NOAUTH ...
		TUTTI.BY abcdef0123456789 1 GET a => NOAUTH ...
		HELLO 3 => NOAUTH ...
		AUTH w => WRONGPASS ...
		AUTH r => OK
		GET a => nil
		SET a 1 => NOPERM ...
		TUTTI.CLOCK => [abcdef0123456789 1000]
		TUTTI.CROWD => 0
		TUTTI.GROUP 6 => ERR a connection may join one group, from 1 to 5
		TUTTI.GROUP 5 => OK
		TUTTI.GROUP 1 => ERR a connection may join one group, from 1 to 5
		TUTTI.BY abcdef0123456789 2000 SET a 1 => NOPERM ...
		MULTI => OK
		DEL a => NOPERM ...
		EXEC => EXECABORT ...
		HELLO 3 AUTH app w => map...
		SET a 1 => OK
		RESET => RESET
		GET a => NOAUTH ...`)

	stranger := f.dial()
	stranger.Write(encode("AUTH", strings.Repeat("x", 2000)))
	stranger.expect("ERR Protocol error: request is too large", "closed")

	member := f.dial()
	member.Write(append(encode("AUTH", "app", "w"), encode("SET", "a", strings.Repeat("x", 2000))...))
	member.expect("OK", "OK")
}

func TestOutcomes(t *testing.T) {
	f := start(t, Config{})
	c, watcher := f.dial().smart(), f.dial().watcher()
	forStock := strings.NewReplacer("MOVED 15495 10.0.0.2:7379", "OK", "CLUSTERDOWN ...", "OK", "TRYAGAIN", "NOTAPPLIED")
	for outcome, want := range map[kv.Outcome]string{
		kv.Moved: "MOVED 15495 10.0.0.2:7379", kv.Electing: "TRYAGAIN ...", kv.Overloaded: "TRYAGAIN ...",
		kv.Late: "TRYAGAIN ...", kv.NoQuorum: "CLUSTERDOWN ...", kv.Full: "OOM ...", kv.TooLarge: "ERR ...",
		kv.HungUp: "ERR ...", kv.Unknown: "TIMEOUT ...",
	} {
		f.node.with(func() { f.node.outcome = outcome })
		c.script("SET a 1 => " + want + "\nDBSIZE => TRYAGAIN ...")
		watcher.script("WATCH a => " + forStock.Replace(want) + "\nUNWATCH => OK")
	}
}

func TestAStockClientIsNeverInvitedToSendAPipelineAgain(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	for _, outcome := range []kv.Outcome{kv.Electing, kv.Overloaded, kv.Late, kv.Closed, kv.Renamed} {
		f.node.with(func() { f.node.outcome = outcome })
		c.script("SET b 1 => NOTAPPLIED " + failures[outcome].Text + "\nDBSIZE => NOTAPPLIED ...")
	}
	f.node.strand()
	for range 2 {
		c.script("SET b 1 => NOTAPPLIED too few...\nSET b 1 => MOVED 3300 10.0.0...")
		f.dial().script("SET b 1 => NOTAPPLIED too few...")
	}
}

func TestDeadlines(t *testing.T) {
	start(t, Config{}).dial().script(`
		TUTTI.CLOCK => [abcdef0123456789 1000]
		TUTTI.BY 1bcdef0123456789 2000 SET a 1 => TRYAGAIN ...
		TUTTI.BY 2000 SET a 1 => ERR ...
		TUTTI.BY abcdef0123456789 0 SET a 1 => ERR ...
		TUTTI.BY abcdef0123456789 999 SET a 1 => TRYAGAIN ...
		TUTTI.BY abcdef0123456789 999 TUTTI.BY abcdef0123456789 2000 SET a 1 => ERR ...
		MULTI => OK
		SET a 1 => QUEUED
		TUTTI.BY abcdef0123456789 999 EXEC => TRYAGAIN ...
		MULTI => OK
		TUTTI.BY abcdef0123456789 999 SET a 1 => ERR ...
		EXEC => EXECABORT ...
		GET a => nil
		TUTTI.BY abcdef0123456789 2000 SET a 1 => OK
		SET a 2 => OK`)
}

func TestTopology(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	one, two := redisID(self), redisID(other)
	c.script("CLUSTER SLOTS => [[0 16383 [10.0.0.1 7379 " + one + "]]]")
	c.send("TUTTI.MAP")
	etag, _, _ := strings.Cut(c.reply()[1:], " ")
	c.script("TUTTI.MAP " + etag + " => nil")

	f.node.giveAway(1)
	c.script(fmt.Sprintf(`
		CLUSTER SLOTS => [[0 4095 [10.0.0.1 7379 %[1]s]] [4096 8191 [10.0.0.2 7379 %[2]s]] [8192 16383 [10.0.0.1 7379 %[1]s]]]
		CLUSTER SHARDS => [[slots [0 4095 8192 16383] nodes [[id %[1]s port 7379 ip 10.0.0.1 ...
		CLUSTER MYID => %[1]s
		CLUSTER KEYSLOT x{c} => 7365
		CLUSTER INFO => cluster_state:ok...
		TUTTI.PEERS 0 => [10.0.0.2:7379 10.0.0.1:7379]
		GET c => MOVED 7365 10.0.0.2:7379`, one, two))
	c.send("CLUSTER NODES", "TUTTI.MAP "+etag)
	c.expect(one + " 10.0.0.1:7379@7380 myself,master - 0 0 1 connected 0-4095 8192-16383\n" +
		two + " 10.0.0.2:7379@7380 master - 0 0 2 connected 4096-8191\n")
	mine, theirs := "\x00\x00\x00\x00\x00\x00\x00\x01", "\x00\x00\x00\x01\x00\x00\x00\x02"
	if got := c.reply(); !strings.HasSuffix(got, " [10.0.0.1:7379 10.0.0.2:7379] "+mine+theirs+mine+mine+"]") {
		t.Errorf("TUTTI.MAP = %q", got)
	}
}

func TestTransactions(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(1)
	c, rival := f.dial().watcher(), f.dial().introduced()
	rival.script(`
		EXEC => ERR EXEC without MULTI
		MULTI => OK
		SET a x => QUEUED
		INCR a => QUEUED
		CAS.SET {a}2 0 y => QUEUED
		PING => QUEUED
		CAS.GET a => QUEUED
		EXEC => [OK ERR value is not an integer or out of range 1 PONG [[x 1]]]
		MULTI => OK
		DEL a => QUEUED
		DEL b => QUEUED
		EXEC => CROSSSLOT ...
		MULTI => OK
		GET c => QUEUED
		EXEC => forwarded`)

	for _, interference := range []string{"SET a x => OK", "SET {a}new 1 => OK\nDEL {a}new => 1"} {
		c.script("WATCH a {a}new => OK")
		rival.script(interference)
		c.script("MULTI => OK\nSET a lost => QUEUED\nEXEC => nil\nGET a => x")
	}

	// This WATCH has to wait for the write before it.
	c.send("WATCH a", "MULTI", "SET a 1", "EXEC", "WATCH a", "MULTI", "INCR a", "EXEC")
	c.expect("OK", "OK", "QUEUED", "[OK]", "OK", "OK", "QUEUED", "[2]")
}

func TestAWatchedTransactionIsNeverInvitedElsewhere(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().watcher()
	for outcome, want := range map[kv.Outcome]string{
		kv.Moved: "nil", kv.Electing: "nil", kv.Overloaded: "nil", kv.Late: "nil", kv.NoQuorum: "nil",
		kv.Closed: "nil", kv.Full: "OOM ...", kv.Unknown: "TIMEOUT ...",
	} {
		c.script("WATCH a => OK")
		f.node.with(func() { f.node.outcome = outcome })
		c.script("MULTI => OK\nSET a ann => QUEUED\nEXEC => " + want)
		f.node.with(func() { f.node.outcome = kv.Done })
	}
	c.script("WATCH c => OK")
	f.node.giveAway(1)
	c.script("MULTI => OK\nSET c ann => QUEUED\nEXEC => nil\nWATCH c => OK\nMULTI => OK\nSET c ann => QUEUED\nEXEC => forwarded")
}

func TestScan(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	var want []string
	for i := range 500 {
		c.send(fmt.Sprintf("SET seat:%d x", i))
		if i%10 == 7 {
			want = append(want, fmt.Sprint("seat:", i))
		}
	}
	c.send("DBSIZE")
	c.expect(append(slices.Repeat([]string{"OK"}, 500), "500")...)

	var got []string
	for cursor, calls := "0", 0; cursor != "0" || calls == 0; calls++ {
		c.send("SCAN " + cursor + " MATCH s?a[r-u]:*7 COUNT 30")
		words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(c.reply()))
		cursor, got = words[0], append(got, words[1:]...)
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("scanned %v, want %v", got, want)
	}
	for ensemble := range fakeEnsembles {
		f.node.giveAway(ensemble)
	}
	c.script("DBSIZE => 0\nSCAN 0 => [0 []]\nSCAN 18446744073709551615 => [0 []]\nSCAN x => ERR invalid cursor")
}

func TestPatterns(t *testing.T) {
	for _, c := range []struct {
		pattern, s string
		want       bool
	}{
		{"", "", true}, {"*", "", true}, {"?", "", false}, {"a*b*c", "abbbcbc", true}, {"a*b", "abc", false},
		{"[^a]", "a", false}, {"[^a]", "b", true}, {"[c-a]", "b", true}, {`\*`, "*", true}, {`\*`, "a", false},
		{`[\]]`, "]", true}, {"[ab", "b", true}, {strings.Repeat("a*", 50) + "b", strings.Repeat("a", 200), false},
	} {
		if got := matches([]byte(c.pattern), []byte(c.s)); got != c.want {
			t.Errorf("matches(%q, %q) = %v", c.pattern, c.s, got)
		}
	}
}

func TestPipelineRunsOnBehindAPendingWrite(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.node.stall(true)
	c.send("ECHO ahead", "SET a 1", "ECHO behind", "GET a")
	c.expect("ahead")
	c.send("SET b 2", "GET c")
	f.await("the later write has been submitted", func() bool { return f.node.pending() == 3 })
	f.node.stall(false)
	c.expect("OK", "behind", "1", "OK", "nil")
}

func TestWhichRequestsMayPassWritesUnderWay(t *testing.T) {
	f := start(t, Config{})
	f.node.with(func() { f.node.declines = func(*table.Lookup) bool { return true } })
	c := f.dial()
	expect := func(what string, want bool) {
		f.node.with(func() {
			if f.node.mayPass != want {
				t.Errorf("%s: MayPass is %t", what, f.node.mayPass)
			}
		})
	}
	c.script("SET a 1 => OK\nGET a => 1")
	expect("a read", true)
	c.script("SET a 2 NX => nil")
	expect("a write that may be a resend", false)
	c.script(fmt.Sprintf("TUTTI.CLOCK => [abcdef0123456789 %d]\nTUTTI.BY abcdef0123456789 %[1]d SET a 2 NX => nil", fakeNow))
	expect("a write with a deadline", true)

	f.node.stall(true)
	c.send("SET a 2")
	f.await("the write has been submitted", func() bool { return f.node.pending() == 1 })
	c.send("GET a")
	f.await("the read has been submitted", func() bool { return f.node.pending() == 2 })
	expect("a read behind its connection's write", false)
	f.node.stall(false)
	c.expect("OK", "2")
}

func TestDeepPipelineKeepsItsOrder(t *testing.T) {
	const rounds = 10_000
	c := start(t, Config{}).dial()
	go func() {
		for i := range rounds / 100 {
			c.send(slices.Repeat([]string{"INCR a", fmt.Sprint("ECHO ", i), "GET a"}, 100)...)
		}
	}()
	for i := range rounds {
		c.expect(fmt.Sprint(i+1), fmt.Sprint(i/100), fmt.Sprint(i+1))
	}
}

func TestOneFlushForABatch(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.send("SET a 1", "SET b 1", "SET c 1")
	c.expect("OK", "OK", "OK")
	c.script("GET a => 1\nSET a 2 NX => nil\nNOPE => ERR ...")
	f.node.with(func() {
		if f.node.flushes != 1 {
			t.Errorf("%d flushes, want 1", f.node.flushes)
		}
	})
	stats := f.Stats()
	for kind, want := range [Kinds]uint64{Read: 1, Write: 3, Refusal: 1, Other: 1} {
		if got := stats.Commands[kind].Count(); got != want {
			t.Errorf("counted %d of kind %v, want %d", got, Kind(kind), want)
		}
	}
	if stats.Errors[wire.Err] != 1 {
		t.Errorf("errors = %v", stats.Errors)
	}
}

func TestShutdownAnswersWhatIsInFlight(t *testing.T) {
	f := start(t, Config{})
	c, idle := f.dial(), f.dial()
	idle.script("PING => PONG")
	f.node.stall(true)
	c.send("SET a 1", "PING")
	f.await("the write has been submitted", func() bool { return f.node.pending() == 1 })
	go f.Shutdown(context.Background())
	idle.expect("closed")
	c.send("SET b unread")
	f.node.stall(false)
	c.expect("OK", "PONG", "closed")
}

func TestShutdownSaysGoodbyeToTheGoClient(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.node.stall(true)
	c.send("TUTTI.CLOCK", "SET a 1")
	f.await("the write has been submitted", func() bool { return f.node.pending() == 1 })
	go f.Shutdown(context.Background())
	f.await("the shutdown has begun", f.closing.Load)
	f.node.stall(false)
	c.expect("[abcdef0123456789 1000]", "OK", "GOODBYE...", "closed")
}

// discard is a socket whose client is infinitely quick.
type discard struct{ net.Conn }

func (discard) Write(b []byte) (int, error) { return len(b), nil }

// batchRunner returns a function that serves a pipeline of reads and refusals without I/O.
func batchRunner(t testing.TB, rounds int) func() {
	f := start(t, Config{})
	c := f.dial()
	c.script("SET {row}:1 hold:ann PX 600000 => OK")
	batch := slices.Repeat(slices.Concat(
		encode("GET", "{row}:1"), encode("MGET", "{row}:1", "{row}:2"), encode("CAS.GET", "{row}:1"),
		encode("SET", "{row}:1", "hold:bob", "NX", "GET", "PX", "1000"),
		encode("TUTTI.BY", "abcdef0123456789", "5000", "CAS.SET", "{row}:1", "0", "hold:bob", "PX", "1000")), rounds)
	served := newConn(f.Server, discard{c.Conn}, 0)
	return func() {
		served.input = append(served.input, batch...)
		served.runBatch()
	}
}

func TestReadsAndRefusalsAllocateNothing(t *testing.T) {
	// The race detector makes pools drop some of what they are given, so allow a few
	// allocations for the batch, but far fewer than one for each kind of command in it.
	if n := testing.AllocsPerRun(100, batchRunner(t, 50)); n > 10 {
		t.Errorf("%v allocations for 250 commands", n)
	}
}

func BenchmarkPipelineOf100(b *testing.B) {
	run := batchRunner(b, 20)
	b.ReportAllocs()
	for b.Loop() {
		run()
	}
}

func FuzzServer(f *testing.F) {
	for _, name := range handlerNames {
		f.Add([]byte(name + "\n" + name + " 1\n" + name + " 1 2\n" + name + " 1 2 3\n"))
	}
	f.Add([]byte("WATCH a\nMULTI\nSET a 1 EX 5\nPING\nEXEC\nSCAN 0 MATCH [a-z]* COUNT 5\nHELLO 3\nCLUSTER SHARDS\nINFO\nCOMMAND\n"))
	f.Add(append(encode("TUTTI.CLOCK"), encode("TUTTI.BY", "abcdef0123456789", "5000", "MSETEX", "1", "a", "b", "NX")...))
	f.Fuzz(func(t *testing.T, input []byte) {
		s := NewServer(Config{Backend: newFakeNode()})
		ours, theirs := net.Pipe()
		go io.Copy(io.Discard, theirs)
		go func() {
			theirs.Write(input)
			theirs.Close()
		}()
		newConn(s, ours, 1).serve()
		if lent := s.resources.memory.Lent(); lent != 0 {
			t.Errorf("%d bytes are still lent", lent)
		}
	})
}
