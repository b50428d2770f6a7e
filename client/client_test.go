package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

func hold(ctx context.Context, c *Client, key string) error {
	_, err := c.CompareAndSet(ctx, time.Minute, Item{Key: key, Value: []byte("held")})
	return err
}

// expect checks that err is nil, or that it wraps all the errors given and no other Outcome.
func expect(t *testing.T, err error, want ...error) {
	t.Helper()
	if len(want) == 0 && err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
	for _, e := range append(want, ErrRefused, ErrNotApplied, ErrUnknown, ErrCancelled) {
		if errors.Is(err, e) != slices.Contains(want, e) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
}

func TestHoldConfirmRelease(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, ctx := f.dial(Options{}), t.Context()
		big := []byte(strings.Repeat("x", 1<<20))
		version, err := c.CompareAndSet(ctx, time.Minute, Item{Key: "{r}a", Value: big}, Item{Key: "{r}b"})
		expect(t, err)
		expect(t, hold(ctx, c, "{r}a"), ErrRefused)

		items, err := c.MGet(ctx, "{r}a", "{r}b", "{r}c")
		expect(t, err)
		if _, err := c.Get(ctx, "{r}c"); err != nil { // must not overwrite items
			t.Fatal(err)
		}
		if want := []Item{{"{r}a", big, version}, {"{r}b", []byte{}, version}, {Key: "{r}c"}}; !reflect.DeepEqual(items, want) {
			t.Fatalf("read %.20v", items)
		}
		expect(t, c.CompareAndDelete(ctx, items[:2]...))
		expect(t, c.CompareAndDelete(ctx, items[:2]...), ErrRefused)
	})
}

func TestRequestEncoding(t *testing.T) {
	var call Call
	call.CompareAndSet(1500*time.Microsecond, Item{"k", []byte("v"), 41})
	if got, want := string(call.request), string(appendCommand(nil, "CAS.SET", "k", "41", "v", "PX", "2")[4:]); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	var get Call
	get.Get("a")
	if call.Do("msetex", "1", "a", "v"); call.slot != get.slot || !call.write {
		t.Errorf("MSETEX is routed to slot %d, write %v", call.slot, call.write)
	}
}

func TestDo(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, ctx := f.dial(Options{}), t.Context()
		f.nodes[2].on("INFO", func() string { return "*3\r\n+OK\r\n:-7\r\n*2\r\n$1\r\na\r\n$-1" })
		reply, err := c.DoAt(ctx, f.nodes[2].addr, "INFO")
		if want := []any{"OK", int64(-7), []any{"a", nil}}; err != nil || !reflect.DeepEqual(reply, want) {
			t.Fatalf("got %v, %v", reply, err)
		}
		f.nodes[0].on("INCR", func() string { return "-OOM full" })
		_, err = c.Do(ctx, "INCR", "n")
		expect(t, err, ErrNotApplied, ServerError("OOM full"))
		_, err = c.Do(ctx, "multi")
		expect(t, err, ErrNotApplied)
		_, err = c.MGet(ctx)
		expect(t, err, ErrNotApplied, errNoKeys)
	})
}

func TestOneNodesAnswerNeverPassesForTheClusters(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		for _, command := range []string{"INFO", "SCRIPT exists abc", "SCRIPT FLUSH"} {
			args := strings.Fields(command)
			for _, n := range f.nodes {
				n.on(args[0], func() string { return ":7" })
			}
			_, err := c.Do(t.Context(), args...)
			expect(t, err, ErrNotApplied)
			if reply, err := c.DoAt(t.Context(), f.nodes[1].addr, args...); reply != int64(7) {
				t.Errorf("%s at one node gave %v, %v", command, reply, err)
			}
		}
		for _, command := range []string{"SCAN", "DBSIZE"} {
			f.nodes[1].on(command, func() string { return ":7" })
			_, err := c.DoAt(t.Context(), f.nodes[1].addr, command)
			expect(t, err, ErrNotApplied)
		}
	})
}

func TestRepliesSplitAnywhere(t *testing.T) {
	want := []string{"*2\r\n$4\r\na\r\nb\r\n:-12\r\n", "-ERR no\r\n", "$-1\r\n", "*0\r\n", "$0\r\n\r\n",
		"*2\r\n*2\r\n$-1\r\n:0\r\n*2\r\n$-1\r\n:07\r\n", "+\r\n"}
	r := replyReader{from: iotest.OneByteReader(strings.NewReader(strings.Join(want, "") + "HTTP"))}
	var got []string
	for err := error(nil); !errors.Is(err, errMalformed); {
		var replies [][]byte
		if replies, err = r.read(); err != nil && err != errMalformed {
			t.Fatal(err)
		}
		for _, reply := range replies {
			got = append(got, string(reply))
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %q", got)
	}
}

func TestReadDoesNotWaitBehindWrite(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].on("CAS.SET", func() string { time.Sleep(time.Second); return ":1" })
		wrote := make(chan error)
		go func() { wrote <- hold(t.Context(), c, "a") }()
		time.Sleep(100 * ms)
		began := time.Now()
		if _, err := c.Get(t.Context(), "b"); err != nil || time.Since(began) > 0 {
			t.Fatalf("the read took %v: %v", time.Since(began), err)
		}
		expect(t, <-wrote) // slow, but its leader was not replaced
	})
}

func TestConnectionsKeepCallsApart(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Connections: 8})
		f.nodes[0].on("CAS.GET", func() string { time.Sleep(ms); return "" })
		began := time.Now()
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				for range 20 {
					c.Get(t.Context(), "a")
				}
			})
		}
		if callers.Wait(); time.Since(began) != 20*ms {
			t.Fatalf("took %v, so calls shared a connection", time.Since(began))
		}
	})
}

func TestQueueIsBoundedAndCloseEndsEveryCall(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{MaxPending: 2})
		expect(t, hold(t.Context(), c, "warm"))
		f.nodes[0].freeze()
		calls := make([]Call, 4)
		start := func(i int) {
			calls[i].Done = func(*Call) {}
			calls[i].CompareAndSet(0, Item{Key: fmt.Sprint(i)})
			c.Start(&calls[i])
			time.Sleep(100 * ms)
		}
		start(0)
		start(1)
		start(2)
		c.Close()
		start(3)
		expect(t, calls[0].Err, ErrCancelled, ErrClosed)
		expect(t, calls[1].Err, ErrNotApplied, ErrClosed)
		expect(t, calls[2].Err, ErrNotApplied, ErrBusy)
		expect(t, calls[3].Err, ErrNotApplied, ErrClosed)
	})
}

func TestAnIdleClientOnlyFollowsTheMembers(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		expect(t, hold(t.Context(), c, "a"))
		polls := f.count("TUTTI.MAP", 0, 1, 2)
		time.Sleep(time.Hour)
		synctest.Wait()
		if polls = f.count("TUTTI.MAP", 0, 1, 2) - polls; polls > 2*int(time.Hour/refreshEvery) || f.dials > 1+len(f.nodes) {
			t.Fatalf("an idle client has polled %d times, and dialled %d", polls, f.dials)
		}
		for range 3 { // It may be in the middle of a poll.
			if c.sweeper.awake.Load() {
				time.Sleep(3 * tick)
			}
		}
		if c.sweeper.awake.Load() {
			t.Fatal("an idle client ticks")
		}
		expect(t, hold(t.Context(), c, "b"))
		if n := f.count("CAS.SET", 0); n != 2 {
			t.Fatalf("two writes were sent %d times: the old reading of the clock was used", n)
		}
	})
}

func TestCredentialsAndTLS(t *testing.T) {
	web := httptest.NewUnstartedServer(nil) // for its certificate, which names example.com
	web.StartTLS()
	defer web.Close()
	roots := x509.NewCertPool()
	roots.AddCert(web.Certificate())
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.tls = &tls.Config{Certificates: web.TLS.Certificates, SessionTicketsDisabled: true}
		for _, n := range f.nodes {
			n.script = func(args []string) string {
				if slices.Equal(args, []string{"AUTH", "ann", "secret"}) {
					return "+OK"
				} else if args[0] == "AUTH" {
					return "-WRONGPASS no"
				}
				return ""
			}
		}
		o := Options{User: "ann", Password: "secret", TLS: &tls.Config{RootCAs: roots, ServerName: "example.com"}}
		expect(t, hold(t.Context(), f.dial(o), "a"))

		o.Password = "guess"
		began := time.Now()
		if _, err := Dial(t.Context(), f.options(o)); !errors.Is(err, ServerError("WRONGPASS no")) || time.Since(began) > 100*ms {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
	})
}

// The leader restarts, and for a moment its address leads to a machine whose certificate the client does not trust.
func TestAStrangersCertificateFailsNoCall(t *testing.T) {
	web := httptest.NewTLSServer(nil)
	defer web.Close()
	roots := x509.NewCertPool()
	roots.AddCert(web.Certificate())
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.tls = &tls.Config{Certificates: web.TLS.Certificates, SessionTicketsDisabled: true}
		var strangersUntil atomic.Int64
		c := f.dial(Options{TLS: &tls.Config{ServerName: "example.com"}, CurrentRootCAs: func() *x509.CertPool {
			if time.Now().UnixNano() < strangersUntil.Load() {
				return x509.NewCertPool()
			}
			return roots
		}})
		expect(t, hold(t.Context(), c, "a"))
		strangersUntil.Store(time.Now().Add(100 * ms).UnixNano())
		f.nodes[0].kill()
		f.nodes[0].restart()
		time.Sleep(ms)
		expect(t, hold(t.Context(), c, "b"))
	})
}

func TestAPasswordIsNotSentInClear(t *testing.T) {
	_, err := Dial(t.Context(), Options{Addrs: []string{"127.0.0.1:1"}, Password: "secret"})
	if err == nil || !strings.Contains(err.Error(), "Options.TLS") {
		t.Errorf("want a refusal, got %v", err)
	}
}

func TestDialNeedsOneNode(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		f.nodes[0].freeze()
		f.nodes[1].kill()
		f.dial(Options{Timeout: 100 * ms})
		f.nodes[0].kill()
		f.nodes[2].kill()
		if _, err := Dial(t.Context(), f.options(Options{})); err == nil || !strings.Contains(err.Error(), "connection refused") {
			t.Fatalf("got %v", err)
		}
	})
}

func TestASweepDoesNotFreeAConnectionThatACallIsAboutToJoin(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{Connections: 2})
		n := c.node(f.nodes[0].addr)
		first := c.conn(n, laneRead)
		first.sweep(c.now())
		if c.conn(n, laneRead) == first {
			t.Error("two calls were given one connection")
		}
	})
}
