package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/lab/devtest"
)

// firstPort returns ports that several clusters can use, one after another.
func firstPort(t *testing.T) int {
	block, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	t.Cleanup(block.Release)
	return block.First
}

// behindGateway returns a client of a gateway that outlives any cluster.
func behindGateway(t *testing.T, addrs ...string) *redis.Client {
	g, err := gateway.Start(gateway.Config{Addrs: addrs, Listen: "127.0.0.1:0"})
	devtest.Must(t, err)
	c := redis.NewClient(&redis.Options{Addr: g.Addrs()[0], MaxRetries: -1})
	t.Cleanup(func() {
		c.Close()
		g.Stop()
	})
	return c
}

const seatCount = 60

func setSeats(ctx context.Context, t *testing.T, c *redis.Client, value string) {
	for i := range seatCount {
		devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() error { return c.Set(ctx, fmt.Sprint("seat:", i), value, 0).Err() }))
	}
}

func TestAGatewayIgnoresAnotherClusterAtARemovedNodesAddress(t *testing.T) {
	t.Parallel()
	port := firstPort(t)
	ctx := devtest.Context(t)
	// Package devtest would take the other cluster's views for those of the removed node.
	cluster, err := devcluster.Start(ctx, devcluster.Config{Binary: devtest.Binary(t), Dir: t.TempDir(), Nodes: 4, Peers: 3, Ensembles: 32, Port: port})
	devtest.Must(t, err)
	defer cluster.Kill()
	leaver := cluster.Nodes()[3]
	c := behindGateway(t, cluster.AddressOf(cluster.Nodes()[0], leaver))
	setSeats(ctx, t, c, "ann")
	_, err = cluster.Admin(ctx, "remove", leaver.Name)
	devtest.Must(t, err)
	leaver.Kill()
	_, digits, _ := net.SplitHostPort(leaver.Addr)
	port, _ = strconv.Atoi(digits)
	devtest.Start(t, devcluster.Config{Nodes: 1, Peers: 1, Ensembles: 16, Port: port})

	// The gateway has been idle, so it still takes that address for the leader of some seats.
	for i := range seatCount {
		var won bool
		devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() (err error) {
			won, err = c.SetNX(ctx, fmt.Sprint("seat:", i), "bob", 0).Result()
			return err
		}))
		if won {
			t.Fatalf("Bob has bought Ann's seat %d", i)
		}
	}
	for _, n := range cluster.Nodes()[:3] {
		n.Kill()
	}
	for range 3 {
		if owner, err := c.Get(ctx, "seat:0").Result(); err == nil || errors.Is(err, redis.Nil) {
			t.Fatalf("with its cluster down, the gateway answered %q, %v", owner, err)
		}
	}
}

// closedTo fails the test unless every way of reading or writing a key is refused with the phrase.
func closedTo(t *testing.T, c *redis.Client, key, phrase string, more ...string) {
	t.Helper()
	refusedWith(t, c, key, phrase, append(more, "GET KEY", "SET KEY bob", "CAS.SET KEY 0 bob", "CAS.WAIT 1 KEY 7", "EVAL return(redis.call('GET',KEYS[1])) 1 KEY", "DBSIZE", "SCAN 0 COUNT 1000")...)
}

func refusedWith(t *testing.T, c *redis.Client, key, phrase string, lines ...string) {
	t.Helper()
	var asking sync.WaitGroup
	for _, line := range lines {
		asking.Go(func() {
			var args []any
			for _, arg := range strings.Fields(line) {
				if arg == "KEY" {
					arg = key
				}
				args = append(args, arg)
			}
			// An election may come first, and is a refusal too.
			err := devcluster.Until(devtest.Context(t), 10*time.Millisecond, func() error {
				reply, err := c.Do(t.Context(), args...).Result()
				// One step of a scan may end before it reaches a closed ensemble.
				for args[0] == "SCAN" && err == nil && reply.([]any)[0] != "0" {
					reply, err = c.Do(t.Context(), "SCAN", reply.([]any)[0], "COUNT", 1000).Result()
				}
				if err == nil || errors.Is(err, redis.Nil) {
					t.Errorf("%s was answered %v", line, reply)
				} else if !strings.Contains(err.Error(), "NOTAPPLIED") || !strings.Contains(err.Error(), phrase) {
					return err
				}
				return nil
			})
			if err != nil {
				t.Errorf("%s: %v", line, err)
			}
		})
	}
	asking.Wait()
}

func dialWith(t *testing.T, o client.Options) *client.Client {
	c, err := client.Dial(devtest.Context(t), o)
	devtest.Must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// printedAddress finds the address in the output of a command.
var printedAddress = regexp.MustCompile(`[0-9a-f-]{16,}@\S+`)

func TestAGatewaySellsASeatOnlyOnceThroughARestoreAndASecondInit(t *testing.T) {
	t.Parallel()
	cfg := devcluster.Config{Nodes: 1, Ensembles: 4, Port: firstPort(t)}
	old := devtest.Start(t, cfg)
	ctx, c, backup := devtest.Context(t), behindGateway(t, old.Address()...), filepath.Join(t.TempDir(), "backup")
	_, err := old.Admin(ctx, "backup", backup)
	devtest.Must(t, err)
	setSeats(ctx, t, c, "ann")
	for _, cfg.Backup = range []string{backup, ""} {
		old.Kill()
		old = devtest.Start(t, cfg)
		closedTo(t, c, "seat:0", "wrong cluster")
	}
}

func TestARestoredClusterServesOnlyAReplayUntilItIsOpened(t *testing.T) {
	t.Parallel()
	credentials, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	devtest.Must(t, auth.Generate(credentials, nil, time.Hour))
	old, ctx := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4}), devtest.Context(t)
	_, err := old.Admin(ctx, "backup", backup)
	devtest.Must(t, err)
	cluster := devtest.Launch(t, devcluster.Config{Nodes: 1, Credentials: credentials})
	_, err = cluster.Admin(ctx, "restore", backup)
	devtest.Must(t, err)
	as := func(role auth.Role, replay bool) client.Options {
		login, err := auth.LoadClient(auth.ClientFiles(credentials, role))
		devtest.Must(t, err)
		return client.Options{Addrs: cluster.Address(), TLS: login.TLS, Password: login.Password, Replay: replay}
	}

	admin := as(auth.Admin, false)
	stock := redis.NewClient(&redis.Options{Addr: devtest.Gateway(t, cluster).Addr, Password: admin.Password, MaxRetries: -1})
	defer stock.Close()
	closedTo(t, stock, "seat", "closed to clients")
	if _, err := client.Dial(ctx, as(auth.Write, true)); !strings.Contains(fmt.Sprint(err), "only the admin password") {
		t.Errorf("a replay with the write password gave %v", err)
	}
	// The first that this watch shows must have the sale that is put back below.
	shown := make(chan int, 1)
	watcher := dialWith(t, admin)
	go func() {
		for event, err := range watcher.Watch(ctx, "{row}") {
			if err != nil || event.Kind == client.Snapshot {
				shown <- len(event.Items)
				return
			}
		}
	}()
	brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := watcher.Get(brief, "{row}seat"); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("an admin that has not asked for a replay got %v", err)
	}

	_, err = dialWith(t, as(auth.Admin, true)).Do(ctx, "EVAL", "return redis.call('SET', KEYS[1], 'ann')", "1", "{row}seat")
	devtest.Must(t, err)
	_, err = cluster.Admin(ctx, "open")
	devtest.Must(t, err)
	if owner, err := stock.Get(ctx, "{row}seat").Result(); owner != "ann" || <-shown != 1 {
		t.Errorf("the seat is %q, %v, or the watch began without it", owner, err)
	}
}

func TestSlotsThatWereGivenUpAreRefusedToTheOldName(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 6}), devtest.Context(t)
	out, err := cluster.Admin(ctx, "status")
	devtest.Must(t, err)
	oldAddr := printedAddress.FindString(out)
	old, oldGateway := dialWith(t, client.Options{Addrs: []string{oldAddr}}), behindGateway(t, oldAddr)
	setSeats(ctx, t, oldGateway, "ann")
	victim, seats := cluster.Node("n2"), map[bool]string{}
	for i := range seatCount {
		seats[old.Leader(fmt.Sprint("seat:", i)) == victim.Addr] = fmt.Sprint("seat:", i)
	}
	lost, kept := seats[true], seats[false]
	request := "{" + lost + "}order"
	devtest.Must(t, oldGateway.Do(ctx, "CAS.DO", request, "SET", kept, "ann").Err())
	resend := "CAS.DO " + request + " SET KEY ann"
	victim.Kill()
	_, err = cluster.Admin(ctx, "recover", "--lost", "n2", "--yes")
	devtest.Must(t, err)
	out, err = cluster.Admin(ctx, "recover", "--accept-data-loss", "--yes")
	devtest.Must(t, err)
	newAddr := printedAddress.FindString(out)
	newGateway := behindGateway(t, newAddr)

	closedTo(t, newGateway, lost, "closed to clients")
	refusedWith(t, newGateway, kept, "may have applied", resend)
	_, err = dialWith(t, client.Options{Addrs: []string{newAddr}, Replay: true}).Do(ctx, "SET", lost, "ann")
	devtest.Must(t, err)
	wantAnn := func(c *redis.Client, seat string) {
		t.Helper()
		var owner string
		devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() (err error) { owner, err = c.Get(ctx, seat).Result(); return err }))
		if owner != "ann" {
			t.Errorf("%s belongs to %q", seat, owner)
		}
	}
	wantAnn(oldGateway, kept)
	wantAnn(newGateway, kept)

	if _, err := cluster.Exec(ctx, "open", "--addr", oldAddr); err == nil {
		t.Error("a command with the old name has opened the slots")
	}
	_, err = cluster.Exec(ctx, "open", "--addr", newAddr)
	devtest.Must(t, err)
	wantAnn(newGateway, lost)
	wantAnn(oldGateway, kept)
	closedTo(t, oldGateway, lost, "renamed")
	refusedWith(t, oldGateway, kept, "may have applied", resend)
	if _, err := old.Get(ctx, lost); !errors.Is(err, client.ErrRenamed) {
		t.Errorf("a read under the old name gave %v", err)
	}
	for _, err = range old.Watch(ctx, "seat:") {
	}
	if !errors.Is(err, client.ErrRenamed) {
		t.Errorf("a watch under the old name ended with %v", err)
	}
	if _, err := cluster.Exec(ctx, "backup", filepath.Join(t.TempDir(), "backup"), "--addr", oldAddr); !strings.Contains(fmt.Sprint(err), "has been given up") {
		t.Errorf("a backup under the old name gave %v", err)
	}
}

// For a while the names of two nodes resolve to each other's machines.
func TestAClientLeavesANodeThatIsNotTheOneThatItDialled(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 6}), devtest.Context(t)
	addrs := cluster.Addrs()
	var right atomic.Bool
	c := dialWith(t, client.Options{Addrs: []string{cluster.AddressOf(cluster.Nodes()[2])}, Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if i := slices.Index(addrs[:2], addr); i >= 0 && !right.Load() {
			addr = addrs[1-i]
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}})
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	// The right node may answer, through a tunnel.
	if reply, err := c.DoAt(brief, addrs[0], "INFO", "server"); err == nil && !strings.Contains(reply.(string), fmt.Sprintf("process_id:%d\r", cluster.Nodes()[0].PID())) {
		t.Errorf("another node has answered for %s:\n%s", addrs[0], reply)
	}
	right.Store(true)
	for i := range seatCount {
		_, err := c.Get(ctx, fmt.Sprint("seat:", i))
		devtest.Must(t, err)
	}
}
