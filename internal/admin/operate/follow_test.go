package operate_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

// follower is a process of tutti backup --follow.
type follower struct {
	c        cluster
	dir, log string
	kill     func()
}

func (c cluster) follow(dir string, flags ...string) follower {
	log, err := os.Create(filepath.Join(c.t.TempDir(), "follower.log"))
	must(c.t, err)
	defer log.Close()
	cmd := exec.Command(devtest.Binary(c.t), "backup", "--follow", dir, "--metrics", "127.0.0.1:0", "--addr", strings.Join(c.Address(), ","))
	cmd.Args, cmd.Stdout, cmd.Stderr = append(cmd.Args, flags...), log, log
	must(c.t, cmd.Start())
	f := follower{c, dir, log.Name(), sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })}
	c.t.Cleanup(f.kill)
	return f
}

func (f follower) said() []byte {
	said, err := os.ReadFile(f.log)
	must(f.c.t, err)
	return said
}

// says waits until the follower has printed a pattern.
func (f follower) says(pattern string) (match string) {
	f.c.eventually(func() error {
		if match = string(regexp.MustCompile(pattern).Find(f.said())); match == "" {
			return fmt.Errorf("the follower says: %s", f.said())
		}
		return nil
	})
	return match
}

func (f follower) metrics() []byte {
	answer, err := http.Get(f.says(`http://\S+/metrics`))
	must(f.c.t, err)
	defer answer.Body.Close()
	metrics, err := io.ReadAll(answer.Body)
	must(f.c.t, err)
	return metrics
}

// awaitCut returns the time of a cut that was begun during the call. The next to be saved may have been begun before it.
func (f follower) awaitCut() (at time.Time) {
	for range 3 {
		f.c.eventually(func() error {
			b, err := backup.Open(f.c.t.Context(), f.dir)
			if err == nil {
				if b.Close(); b.Started.After(at) {
					at = b.Started
					return nil
				}
			}
			return fmt.Errorf("no cut since %v (%v); the follower says: %s", at, err, f.said())
		})
	}
	return at
}

// An order sells one seat, holds another, and takes a place of standing room, in three slots. Each fan makes
// an order only when told that the one before has succeeded, so one instant has no gap in a fan's orders.
type order struct{ fan, number int }

const fans = 4

func (o order) keys() []string {
	return []string{fmt.Sprint("sold:", o.fan, ":", o.number), fmt.Sprint("held:", o.fan, ":", o.number), fmt.Sprint("{floor}:", o.fan, ":", o.number)}
}

func (o order) submit(ctx context.Context, cl *client.Client) ([]client.Version, error) {
	keys := o.keys()
	claim := client.Claim{Pool: "{floor}", Key: keys[2], Amount: 1, TTL: time.Duration(o.number%2) * time.Hour}
	basket := new(client.Basket).IfVersion(keys[0], 0).Set(keys[0], []byte("1"), 0).Set(keys[1], []byte("1"), time.Hour).Take(claim)
	return cl.Submit(ctx, client.Request{Key: "request:" + keys[0], Keep: 10 * time.Minute}, basket)
}

// sale has what each fan has been told.
type sale struct {
	mu   sync.Mutex
	told [fans][][]client.Version
	stop func()
}

func (c cluster) startSale() *sale {
	cl := c.dial()
	c.eventually(func() error { return cl.SetPool(c.t.Context(), "{floor}", 1e9) })
	selling, stop := context.WithCancel(c.t.Context())
	var buyers sync.WaitGroup
	s := &sale{stop: func() { stop(); buyers.Wait() }}
	c.t.Cleanup(s.stop)
	for fan := range fans {
		buyers.Go(func() {
			for o := (order{fan, 0}); selling.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if versions, err := o.submit(selling, cl); err == nil {
					s.mu.Lock()
					s.told[fan] = append(s.told[fan], versions)
					s.mu.Unlock()
					o.number++
				}
			}
		})
	}
	c.eventually(func() error {
		if slices.Min(s.counts()) == 0 {
			return errors.New("a fan has no order yet")
		}
		return nil
	})
	return s
}

func (s *sale) counts() (orders []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, told := range s.told {
		orders = append(orders, len(told))
	}
	return orders
}

// audit checks a cluster that was restored from a cut made between two counts. One more order was then under way.
func (s *sale) audit(c cluster, before, after []int) {
	t, ctx, cl := c.t, devtest.Context(c.t), c.dial()
	want := client.Pool{Capacity: 1e9}
	for fan, told := range s.told {
		restored := 0
		for number := range len(told) + 1 {
			present := 0
			for _, key := range (order{fan, number}).keys() {
				var item client.Item
				c.eventually(func() (err error) { item, err = cl.Get(ctx, key); return err })
				if string(item.Value) == "1" {
					present++
				}
			}
			if present == 3 && restored == number {
				restored++
			} else if present > 0 {
				t.Fatalf("fan %d has %d whole orders, and then %d keys of order %d", fan, restored, present, number)
			}
		}
		if restored < before[fan] || restored > after[fan]+1 {
			t.Fatalf("fan %d has %d orders, but had been told of %d before the cut, and %d after", fan, restored, before[fan], after[fan])
		}
		want.Held, want.Sold = want.Held+int64(restored/2), want.Sold+int64(restored-restored/2)
		for _, o := range []order{{fan, 0}, {fan, min(restored, len(told)) - 1}} {
			var (
				versions []client.Version
				left     any
			)
			c.eventually(func() (err error) { left, err = cl.Do(ctx, "PTTL", o.keys()[1]); return err })
			c.eventually(func() (err error) { versions, err = o.submit(ctx, cl); return err })
			if !slices.Equal(versions, told[o.number]) {
				t.Errorf("order %v is now told %v, and was told %v", o, versions, told[o.number])
			}
			if left := time.Duration(left.(int64)) * time.Millisecond; left < 45*time.Minute || left > time.Hour {
				t.Errorf("the hold of order %v has %v left", o, left)
			}
		}
	}
	var pool client.Pool
	c.eventually(func() (err error) { pool, err = cl.GetPool(ctx, "{floor}"); return err })
	if pool != want {
		t.Errorf("the pool is %+v, and its claims come to %+v", pool, want)
	}
}

func TestAFollowedClusterIsRestoredAfterEveryNodeDiesInMidSale(t *testing.T) {
	old, dir := start(t, devcluster.Config{Ensembles: 32}), t.TempDir()
	s, f := old.startSale(), old.follow(dir)
	beforeEarly, early, afterEarly := s.counts(), f.awaitCut(), s.counts()
	old.fails("backup --follow "+dir, "another backup --follow is using it")

	f.kill()
	f = old.follow(dir)
	old.backup()
	old.grow()
	old.succeeds("rebalance", "")
	old.Node("n2").Kill()
	beforeLast := s.counts()
	f.awaitCut()
	old.Kill()
	s.stop()
	f.kill()

	latest := cluster{devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 7, Backup: dir}), t}
	s.audit(latest, beforeLast, s.counts())
	latest.fails("backup --follow "+dir, "has the cuts of cluster")

	earlier := launch(t, devcluster.Config{Nodes: 1})
	earlier.fails("restore "+dir+" --at 2020-02-02T20:20Z", "no cut at or before 2020-02-02T20:20:00.000Z")
	earlier.succeeds("restore "+dir+" --peers 1 --at "+backup.Stamp(early.Add(time.Millisecond)), "taken "+backup.Stamp(early))
	earlier.succeeds("open", "")
	s.audit(earlier, beforeEarly, afterEarly)
}

func (c cluster) transfer() *admin.Transfer {
	operator, err := admin.NewClient(c.Addrs(), auth.Client{})
	must(c.t, err)
	c.t.Cleanup(operator.Close)
	admin.NewFollower(operator, 1)
	from, err := operator.Transfer(devtest.Context(c.t))
	must(c.t, err)
	return from
}

// One address has two places, and a follower needs two cuts at once.
func TestAFollowerThatIsKilledKeepsItsBaseAndTakesOnePlace(t *testing.T) {
	const planBytes = 100_000
	c := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	ctx, cl := devtest.Context(t), c.dial()
	c.eventually(func() (err error) { _, err = cl.Do(ctx, "SET", "plan", strings.Repeat("x", planBytes)); return err })
	from := c.transfer()
	// Each step begins inside the last, which so releases nothing, as if it had been killed before or after saving.
	var step func(base uint64, left int) error
	step = func(base uint64, left int) error {
		return from.Step(ctx, base, 3, func(s backup.Step) error {
			must(t, s.Export(ctx, func(stream io.Reader) error {
				size, err := io.Copy(io.Discard, stream)
				if size > planBytes != (base == 0) {
					t.Errorf("%d bytes were sent for a step from cut %d", size, base)
				}
				return err
			}))
			if left == 0 {
				return nil
			} else if left == 2 {
				plain, err := from.Cut(ctx)
				must(t, err)
				defer plain.Release()
			}
			return step([]uint64{base, s.ID}[left%2], left-1)
		})
	}
	must(t, step(0, 5))
}

// Otherwise the only cuts that have the lost sales would be deleted in their turn.
func TestAFollowerStopsWhenTheClusterGivesUpData(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Ensembles: 2})
	f, waiting := c.follow(t.TempDir()), c.transfer()
	f.awaitCut()
	c.load()
	devcluster.Kill(c.Nodes()...)
	must(t, errors.Join(c.Node("n0").Wipe(), c.Node("n1").Wipe(), devcluster.StartAll(devtest.Context(t), c.Nodes()...)))
	c.fails("status", "the disks of n0, n1 are lost")
	before := time.Now()
	c.succeeds("recover --accept-data-loss --yes", "Restarted")
	f.says("has the cuts of cluster|data has been given up since the cluster was named")
	b, err := backup.Open(t.Context(), f.dir)
	must(t, err)
	if b.Close(); b.Started.After(before) {
		t.Error("a cut was saved after the loss")
	}
	// One that has waited for a cut all along still has the old name.
	c.succeeds("open", "")
	c.load()
	err = waiting.Step(devtest.Context(t), 0, 3, func(s backup.Step) error {
		return s.Export(t.Context(), func(io.Reader) error { return nil })
	})
	if !strings.Contains(fmt.Sprint(err), "has been given up") {
		t.Errorf("a step from before the loss gave %v", err)
	}
}

func TestAFollowerReadsItsCredentialsAgain(t *testing.T) {
	ours, others, copied := t.TempDir(), t.TempDir(), t.TempDir()
	must(t, errors.Join(auth.Generate(ours, nil, time.Hour), auth.Generate(others, nil, time.Hour)))
	replace := func(from, to, name string) {
		text, err := os.ReadFile(filepath.Join(from, name))
		must(t, errors.Join(err, os.WriteFile(filepath.Join(to, "new"), text, 0o600), os.Rename(filepath.Join(to, "new"), filepath.Join(to, name))))
	}
	c := start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Credentials: ours})
	replace(others, copied, "ca.crt")
	replace(others, copied, "read.password")
	ca, password := auth.ClientFiles(copied, auth.Read)
	f := c.follow(t.TempDir(), "--ca", ca, "--password-file", password)
	f.says("No cut was saved")
	replace(ours, copied, "read.password")
	replace(ours, copied, "ca.crt")
	f.says("Saved the cut")
}
