package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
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

const successionSeats = 60

func setSeats(ctx context.Context, t *testing.T, c *redis.Client, value string) {
	for i := range successionSeats {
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
	c := behindGateway(t, cluster.Nodes()[0].Addr, leaver.Addr)
	setSeats(ctx, t, c, "ann")
	_, err = cluster.Admin(ctx, "remove", leaver.Name)
	devtest.Must(t, err)
	leaver.Kill()
	_, digits, _ := net.SplitHostPort(leaver.Addr)
	port, _ = strconv.Atoi(digits)
	devtest.Start(t, devcluster.Config{Nodes: 1, Peers: 1, Ensembles: 16, Port: port})

	// The gateway has been idle, so it still takes that address for the leader of some seats.
	for i := range successionSeats {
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

// seatMap is a subscriber that does as docs/watching.md says.
type seatMap struct {
	feed  *redis.PubSub
	seats map[int]map[string]string
	ended int // subscriptions
}

// sold returns how many seats it shows as sold, once it is told that it has every write from before now.
func (m *seatMap) sold(ctx context.Context, t *testing.T) (count int) {
	for since, asOf := time.Now().UnixMilli(), int64(0); asOf <= since; {
		received, err := m.feed.ReceiveMessage(ctx)
		devtest.Must(t, err)
		var message struct {
			Type     string
			Ensemble int
			AsOf     int64 `json:"as_of"`
			Items    []struct{ Key, Value string }
		}
		devtest.Must(t, json.Unmarshal([]byte(received.Payload), &message))
		switch asOf = message.AsOf; message.Type {
		case "start":
			m.seats = map[int]map[string]string{}
		case "snapshot":
			m.seats[message.Ensemble] = map[string]string{}
		case "error":
			m.ended++
			devtest.Must(t, m.feed.Subscribe(ctx, received.Channel))
		}
		for _, item := range message.Items {
			m.seats[message.Ensemble][item.Key] = item.Value
		}
	}
	for _, seats := range m.seats {
		for _, state := range seats {
			if state == "sold" {
				count++
			}
		}
	}
	return count
}

func TestAGatewayAndItsSubscribersFollowAClusterThatIsReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodes, ensembles int
		restore          bool
		ends             int
	}{
		"restored as it was":            {1, 16, true, 0},
		"restored with more ensembles":  {3, 64, true, 1},
		"restored with fewer ensembles": {1, 4, true, 1},
		"founded afresh":                {3, 16, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			port := firstPort(t)
			old := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 16, Port: port})
			ctx := devtest.Context(t)
			addrs := old.Addrs()[:test.nodes]
			c, idle := behindGateway(t, addrs...), behindGateway(t, addrs...)
			for range 3 { // Versions are then higher than a new cluster's.
				setSeats(ctx, t, c, "free")
			}
			setSeats(ctx, t, idle, "free")
			m := seatMap{feed: c.Subscribe(ctx, "watch:seat:")}
			defer m.feed.Close()
			m.sold(ctx, t)
			direct, err := client.Dial(ctx, client.Options{Addrs: addrs})
			devtest.Must(t, err)
			defer direct.Close()
			woken := make(chan error, 1)
			go func() {
				items, err := direct.Wait(ctx, devtest.Patience, client.Item{Key: "encore"})
				if err == nil && len(items) == 0 {
					err = errors.New("a wait was not woken")
				}
				woken <- err
			}()

			next := devcluster.Config{Nodes: test.nodes, Peers: test.nodes, Ensembles: test.ensembles, Port: port}
			if test.restore {
				next.Backup = filepath.Join(t.TempDir(), "backup")
				_, err := old.Admin(ctx, "backup", next.Backup)
				devtest.Must(t, err)
			}
			old.Kill()
			devtest.Start(t, next)
			setSeats(ctx, t, c, "sold")
			if sold := m.sold(ctx, t); sold != successionSeats || m.ended != test.ends {
				t.Errorf("the subscriber has %d of %d sales, and was told %d times to start again", sold, successionSeats, m.ended)
			}
			// This gateway learns of the change only in the middle of the count.
			var keys int64
			devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() (err error) {
				keys, err = idle.DBSize(ctx).Result()
				return err
			}))
			if keys != successionSeats {
				t.Errorf("DBSIZE gave %d of %d keys", keys, successionSeats)
			}
			devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() error { return c.Set(ctx, "encore", 1, 0).Err() }))
			devtest.Must(t, <-woken)
		})
	}
}

func TestAWatchedKeyOfAnEarlierClusterCountsAsChanged(t *testing.T) {
	t.Parallel()
	cfg := devcluster.Config{Nodes: 1, Peers: 1, Ensembles: 1, Port: firstPort(t)}
	old := devtest.Start(t, cfg)
	ctx, c := devtest.Context(t), behindGateway(t, old.Addrs()...)
	// The seat gets the first version of each cluster.
	take := func(owner string) {
		devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() error { return c.SetNX(ctx, "{row}seat", owner, 0).Err() }))
	}
	take("free")
	watching := c.Conn()
	defer watching.Close()
	devtest.Must(t, watching.Do(ctx, "WATCH", "{row}seat").Err())
	old.Kill()
	devtest.Start(t, cfg)
	take("ann")
	if err := transact(ctx, watching); !errors.Is(err, redis.TxFailedErr) {
		t.Errorf("EXEC gave %v", err)
	}
}
