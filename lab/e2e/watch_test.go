package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/subscribers"
	"github.com/brightgate/tutti/lab/workload"
)

func dialCluster(t *testing.T, c *devcluster.Cluster) *client.Client {
	tutti, err := client.Dial(devtest.Context(t), client.Options{Addrs: c.Address()})
	devtest.Must(t, err)
	t.Cleanup(func() { tutti.Close() })
	return tutti
}

func TestSubscribersThroughFaults(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 5, Ensembles: stageEnsembles, Lease: stageLease})
	first, second := devtest.Gateway(t, c), devtest.Gateway(t, c)
	load, err := subscribers.Start(ctx, subscribers.Config{Clients: []client.Options{{Addrs: c.Address()}}, Gateways: []string{first.Addr, second.Addr}})
	devtest.Must(t, err)
	defer load.Close()
	nodes := c.Nodes()
	for _, fault := range []func(){
		nodes[0].Freeze, nodes[1].Kill, first.Freeze, first.Thaw, nodes[0].Thaw, second.Kill,
		func() { devtest.Must(t, nodes[1].Start(ctx)) },
	} {
		time.Sleep(1200 * time.Millisecond)
		fault()
	}
	time.Sleep(time.Second)
	for _, v := range load.Audit(ctx) {
		t.Logf("%s: %d checks", v.Promise, v.Checked)
		if v.Err() != nil || v.Checked == 0 {
			t.Errorf("%s: %v", v.Promise, v.Err())
		}
	}
}

// nextEvent returns the next event other than progress.
func nextEvent(t *testing.T, next func() (client.Event, error, bool)) client.Event {
	t.Helper()
	for {
		event, err, _ := next()
		devtest.Must(t, err)
		if event.Kind != client.Progress {
			return event
		}
	}
}

// A subscriber that stops reading holds up no write. It is cut off, and then told of the gap.
func TestSlowSubscriber(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	tutti := dialCluster(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4}))
	next, stop := iter.Pull2(tutti.Watch(ctx, "{row}"))
	defer stop()
	if event := nextEvent(t, next); event.Kind != client.Snapshot || event.Gap || event.Ensembles != 1 {
		t.Fatalf("the first event is %+v", event)
	}
	const writes = 80
	for i := range writes {
		_, err := tutti.Do(ctx, "SET", fmt.Sprint("{row}", i%3), strings.Repeat("x", 1<<20))
		devtest.Must(t, err)
	}
	for changes := 0; changes < writes; changes++ {
		if event := nextEvent(t, next); event.Kind == client.Snapshot {
			if !event.Gap || len(event.Items) != 3 {
				t.Errorf("the new snapshot has %d keys, and Gap is %t", len(event.Items), event.Gap)
			}
			return
		}
	}
	t.Error("the node kept every write for a subscriber that was not reading")
}

// caller is a plain Redis connection.
type caller struct {
	t *testing.T
	net.Conn
}

func dialCaller(t *testing.T, addr string) caller {
	socket, err := workload.Dial(t.Context(), "tcp", addr)
	devtest.Must(t, err)
	t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(devtest.Patience))
	return caller{t, socket}
}

func (c caller) send(format string, args ...any) {
	words := strings.Fields(fmt.Sprintf(format, args...))
	request := fmt.Sprintf("*%d\r\n", len(words))
	for _, word := range words {
		request += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
	}
	_, err := c.Write([]byte(request))
	devtest.Must(c.t, err)
}

// expect reads for as long as the reply could still be the one wanted, in which | stands for a line's end.
func (c caller) expect(format string, args ...any) {
	c.t.Helper()
	want := strings.ReplaceAll(fmt.Sprintf(format, args...), "|", "\r\n")
	got := make([]byte, len(want))
	for read := 0; read < len(want); {
		n, err := c.Read(got[read:])
		read += n
		if err != nil || !strings.HasPrefix(want, string(got[:read])) {
			c.t.Fatalf("got %q (%v), want %q", got[:read], err, want)
		}
	}
}

func TestWait(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4})
	tutti := dialCluster(t, c)
	const a, b = "{row}a", "{row}b"
	caller := dialCaller(t, devtest.Gateway(t, c).Addr)
	caller.send("CAS.WAIT 30 %s 0", a)
	caller.expect("*-1|")
	caller.send("CAS.WAIT 600000 %s 7", a)
	caller.expect("*1|*2|$-1|:0|")

	caller.send("CAS.WAIT 600000 %s 0 %s 0", a, b)
	caller.send("PING")
	time.Sleep(100 * time.Millisecond)
	version, err := tutti.CompareAndSet(ctx, 0, client.Item{Key: b, Value: []byte("ann")})
	devtest.Must(t, err)
	caller.expect("*2|*2|$-1|:0|*2|$3|ann|:%d|+PONG|", version)

	version, err = tutti.CompareAndSet(ctx, 300*time.Millisecond, client.Item{Key: a, Value: []byte("bob")})
	devtest.Must(t, err)
	caller.send("CAS.WAIT 600000 %s %d", a, version)
	caller.expect("*1|*2|$-1|:0|")

	caller.send("CAS.WAIT 1 a 0 b 0")
	caller.expect("-CROSSSLOT")

	brief, cancel := context.WithCancel(ctx)
	time.AfterFunc(100*time.Millisecond, cancel)
	if _, err := tutti.Wait(brief, time.Hour, client.Item{Key: "never"}); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled wait ended with %v", err)
	}
}

func TestWaitBehindAGatewayOutlivesAFrozenLeader(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 4, Lease: stageLease})
	caller := dialCaller(t, devtest.Gateway(t, c).Addr)
	caller.send("CAS.WAIT 600000 %s 0", watchedSeat)
	time.Sleep(2 * time.Second)
	place, err := c.Locate(ctx, watchedSeat)
	devtest.Must(t, err)
	tutti := dialCluster(t, c)
	place.Leader.Freeze()
	var seat client.Item
	devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() (err error) {
		_, _ = tutti.CompareAndSet(ctx, 0, client.Item{Key: watchedSeat, Value: []byte("ann")}) // The read tells.
		seat, err = tutti.Get(ctx, watchedSeat)
		if err == nil && seat.Version == 0 {
			return errors.New("the seat is not sold yet")
		}
		return err
	}))
	caller.expect("*1|*2|$3|ann|:%d|", seat.Version)
}

// connectedClients returns how many connections a node or a gateway has.
func connectedClients(t *testing.T, c caller) (n int) {
	c.send("INFO clients")
	for in := bufio.NewScanner(c); in.Scan(); {
		if _, err := fmt.Sscanf(in.Text(), "connected_clients:%d", &n); err == nil {
			return n
		}
	}
	t.Fatal("INFO does not count the clients")
	return 0
}

func TestAGatewaysSubscribersShareOneWatch(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(devtest.Context(t))
	defer cancel()
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4})
	gateway := devtest.Gateway(t, c)
	const crowd = 50
	snapshots := make(chan bool, 4*crowd)
	for range crowd {
		go subscribers.Subscribe(ctx, gateway.Addr, "{row}", func(event client.Event) {
			if event.Kind == client.Snapshot {
				snapshots <- true
			}
		})
	}
	for range crowd {
		select {
		case <-snapshots:
		case <-ctx.Done():
			t.Fatal("some subscribers got no snapshot")
		}
	}
	if n := connectedClients(t, dialCaller(t, c.Address()[0])); n > crowd/5 {
		t.Errorf("the node has %d connections", n)
	}

	// One that stops reading is cut off, and holds up neither writes nor the others.
	cancel()
	slow := dialCaller(t, gateway.Addr)
	slow.send("SUBSCRIBE watch:{row}")
	slow.expect("*3|$9|subscribe|$11|watch:{row}|:1|")
	slow.send("GET {row}a")
	in := bufio.NewScanner(slow)
	for refused, begun := false, false; !refused || !begun; {
		if !in.Scan() {
			t.Fatalf("refused=%t begun=%t: %v", refused, begun, in.Err())
		}
		refused = refused || strings.HasPrefix(in.Text(), "-ERR Can't execute 'get'")
		begun = begun || strings.Contains(in.Text(), `"snapshot"`)
	}
	tutti := dialCluster(t, c)
	for range 100 {
		_, err := tutti.Do(devtest.Context(t), "SET", "{row}a", strings.Repeat("x", 1<<20))
		devtest.Must(t, err)
	}
	if _, err := io.Copy(io.Discard, slow); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the gateway did not cut the subscriber off")
	}
}

func TestAWatchedPoolShowsWhatIsHeldAndSold(t *testing.T) {
	t.Parallel()
	ctx := devtest.Context(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4})
	tutti := dialCluster(t, c)
	devtest.Must(t, tutti.SetPool(ctx, "{floor}pool", 9))
	_, _, err := tutti.Take(ctx, client.Claim{Pool: "{floor}pool", Key: "{floor}ann", Amount: 4, TTL: time.Hour})
	devtest.Must(t, err)
	next, stop := iter.Pull2(tutti.Watch(ctx, "{floor}pool"))
	defer stop()
	reaches := func(want client.Pool) {
		for {
			if items := nextEvent(t, next).Items; len(items) != 1 || items[0].Pool == nil {
				t.Fatalf("the event has %+v", items)
			} else if *items[0].Pool == want {
				return
			}
		}
	}
	reaches(client.Pool{Capacity: 9, Held: 4})
	versions, err := tutti.Submit(ctx, client.Request{Key: "pay"}, new(client.Basket).Persist("{floor}ann").Increment("invoices", -7))
	if err != nil || versions[1].Count() != -7 {
		t.Fatalf("the payment gives %v, %v", versions, err)
	}
	reaches(client.Pool{Capacity: 9, Sold: 4})
	_, err = tutti.Submit(ctx, client.Request{Key: "refund"}, new(client.Basket).IfVersion("{floor}ann", versions[0]).Resize("{floor}ann", 3, 0))
	devtest.Must(t, err)
	reaches(client.Pool{Capacity: 9, Sold: 3})
	_, _, err = tutti.Take(ctx, client.Claim{Pool: "{floor}pool", Key: "{floor}bob", Amount: 2, Max: 5, TTL: 50 * time.Millisecond})
	devtest.Must(t, err)
	reaches(client.Pool{Capacity: 9, Held: 2, Sold: 3})
	reaches(client.Pool{Capacity: 9, Sold: 3})

	caller := dialCaller(t, devtest.Gateway(t, c).Addr)
	caller.send("SUBSCRIBE watch:{floor}pool")
	for line, messages := "", bufio.NewReader(caller); !strings.Contains(line, `"held":0,"sold":3}`); {
		line, err = messages.ReadString('\n')
		devtest.Must(t, err)
	}
}
