package resp

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// The keys a, b and c lie in slots 15495, 3300 and 7365, of ensembles 3, 0 and 1.

func TestHandshake(t *testing.T) {
	start(t, Config{}).dial().script(`
		GET a => nil
		HELLO 4 => NOPROTO ...
		HELLO 3 SETNAME box => map[server tutti version 7.2.0 proto 3 id 1 mode standalone role master modules []]
		GET a => null
		CLIENT GETNAME => box
		CLIENT SETINFO LIB-NAME x => OK
		CLIENT PAUSE 1 => ERR unknown subcommand ...
		CONFIG GET append* => map[appendonly yes appendfsync always]
		COMMAND INFO get lpush => [[get 2 [readonly fast] 1 1 1 [] [] [map[flags [RO access] begin_search map[type index spec map[index 1]] find_keys map[type range spec map[lastkey 0 keystep 1 limit 0]]]] []] null]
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
		TUTTI.MAP => NOAUTH ...
		TUTTI.FRAMES => NOAUTH ...
		HELLO 3 => NOAUTH ...
		AUTH w => WRONGPASS ...
		AUTH r => OK
		GET a => nil
		SET a 1 => NOPERM ...
		TUTTI.CLOCK => 1000
		TUTTI.CROWD => 0
		TUTTI.GROUP 6 => ERR a connection may join one group, from 1 to 5
		TUTTI.GROUP 5 => OK
		TUTTI.GROUP 1 => ERR a connection may join one group, from 1 to 5
		MULTI => OK
		DEL a => NOPERM ...
		EXEC => EXECABORT ...
		HELLO 3 AUTH app w => map...
		SET a 1 => OK
		RESET => RESET
		GET a => NOAUTH ...`)

	reader := f.dial()
	reader.script("AUTH r => OK")
	framed := reader.frames()
	framed.run(by(2000), "SET a 1 => barred NOPERM ...")
	framed.run(costly, "SET a 1 => barred NOPERM ...")

	stranger := f.dial()
	stranger.Write(encode("AUTH", strings.Repeat("x", 2000)))
	stranger.expect("ERR Protocol error: request is too large", "closed")

	member := f.dial()
	member.Write(append(encode("AUTH", "app", "w"), encode("SET", "a", strings.Repeat("x", 2000))...))
	member.expect("OK", "OK")
}

func TestOutcomes(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	for outcome, want := range map[kv.Outcome]string{
		kv.Moved: "MOVED 15495 10.0.0.2:7379", kv.Electing: "TRYAGAIN ...", kv.Overloaded: "TRYAGAIN ...",
		kv.Late: "TRYAGAIN ...", kv.NoQuorum: "CLUSTERDOWN ...", kv.Full: "OOM ...", kv.TooLarge: "ERR ...",
		kv.Unknown: "TIMEOUT ...",
	} {
		f.node.with(func() { f.node.outcome = outcome })
		c.script("SET a 1 => " + want)
		// A count is routed by its ensemble's first slot, and as a read it is never in doubt.
		c.script("TUTTI.COUNT 3 => " + strings.NewReplacer("15495", "12288", "TIMEOUT", "TRYAGAIN").Replace(want))
	}
}

func TestDeadlines(t *testing.T) {
	c := start(t, Config{}).dial().frames()
	c.run(by(999), `
		TUTTI.CLOCK => answered 1000
		SET a 1 => late TRYAGAIN ...
		TUTTI.EXEC 3 SET a 1 => late TRYAGAIN ...`)
	c.run(mux.Request{Flags: mux.Costly, Terms: mux.Terms{StartBy: 999}}, "SET a 1 => late TRYAGAIN ...")
	c.run(by(2000), "GET a => answered nil\nSET a 1 => changed OK")
	c.run(mux.Request{}, "SET a 2 => changed OK")
}

func TestTopology(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.send("TUTTI.MAP")
	etag, _, _ := strings.Cut(c.reply()[1:], " ")
	c.script("TUTTI.MAP " + etag + " => nil")

	f.node.giveAway(1)
	c.script("TUTTI.PEERS 0 => [10.0.0.2:7379 10.0.0.1:7379]\nGET c => MOVED 7365 10.0.0.2:7379")
	c.send("TUTTI.MAP " + etag)
	mine, theirs := "\x00\x00\x00\x00\x00\x00\x00\x01", "\x00\x00\x00\x01\x00\x00\x00\x02"
	if got := c.reply(); !strings.HasSuffix(got, " [10.0.0.1:7379 10.0.0.2:7379] "+mine+theirs+mine+mine+"]") {
		t.Errorf("TUTTI.MAP = %q", got)
	}
}

func TestTransactions(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(1)
	f.dial().script(`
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
		EXEC => MOVED 7365 10.0.0.2:7379`)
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
	c.expect(slices.Repeat([]string{"OK"}, 500)...)
	keys := 0
	for ensemble := range fakeEnsembles {
		c.send(fmt.Sprint("TUTTI.COUNT ", ensemble))
		n, _ := strconv.Atoi(c.reply())
		keys += n
	}
	if keys != 500 {
		t.Errorf("counted %d keys", keys)
	}

	var got []string
	for cursor := "0"; cursor != fmt.Sprint(fakeEnsembles*mux.ScanPlaces); {
		c.send("TUTTI.SCAN " + cursor + " MATCH s?a[r-u]:*7 COUNT 30")
		words := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(c.reply()))
		cursor, got = words[0], append(got, words[1:]...)
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("scanned %v, want %v", got, want)
	}
	if n := f.node.routings.Load(); n > 0 {
		t.Errorf("the surveys asked %d times for the routes of all ensembles, which stops a node's writes", n)
	}
	for ensemble := range fakeEnsembles {
		f.node.giveAway(ensemble)
	}
	c.script("TUTTI.COUNT 0 => MOVED...\nTUTTI.SCAN 0 => MOVED...\nTUTTI.SCAN 18446744073709551615 => ERR there is no such ensemble\nTUTTI.SCAN x => ERR invalid cursor")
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
		if got := scan.Matches([]byte(c.pattern), []byte(c.s)); got != c.want {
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
	f.dial().frames().run(by(fakeNow), "SET a 2 NX => answered nil")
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
	for kind, want := range [monitor.Kinds]uint64{monitor.Read: 1, monitor.Write: 3, monitor.Refusal: 1, monitor.Other: 2} {
		if got := stats.Commands[kind].Count(); got != want {
			t.Errorf("counted %d of kind %v, want %d", got, monitor.Kind(kind), want)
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
	idle.expect("GOODBYE...", "closed")
	c.send("SET b unread")
	f.node.stall(false)
	c.expect("OK", "PONG", "GOODBYE...", "closed")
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
		encode("CAS.SET", "{row}:1", "0", "hold:bob", "PX", "1000")), rounds)
	served := newConn(f.Server, discard{c.Conn}, 0)
	served.greeted = true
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
	for _, name := range slices.Sorted(maps.Keys(handlers)) {
		f.Add([]byte(name + "\n" + name + " 1\n" + name + " 1 2\n" + name + " 1 2 3\n"))
	}
	f.Add([]byte("MULTI\nSET a 1 EX 5\nPING\nEXEC\nTUTTI.SCAN 0 MATCH [a-z]* COUNT 5\nHELLO 3\nTUTTI.MAP\nINFO\nCOMMAND\n"))
	f.Add(append(encode("TUTTI.CLOCK"), encode("MSETEX", "1", "a", "b", "NX")...))
	f.Add(append([]byte("TUTTI.FRAMES\n"), new(framedClient).encodeChain(costly, "SET a 1, EVAL return(1) 1 a")...))
	f.Fuzz(func(t *testing.T, input []byte) {
		s := NewServer(Config{Backend: newFakeNode()})
		ours, theirs := net.Pipe()
		go io.Copy(io.Discard, theirs)
		go func() {
			// Frames begin only after the batch that asks for them.
			for part := range bytes.SplitAfterSeq(append([]byte(greeting+"\n"), input...), []byte("TUTTI.FRAMES\n")) {
				theirs.Write(part)
			}
			theirs.Close()
		}()
		newConn(s, ours, 1).serve()
		if lent := s.resources.Memory.Lent(); lent != 0 {
			t.Errorf("%d bytes are still lent", lent)
		}
	})
}
