package fulldisk

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

var (
	diskMiB    = flag.Int("mib", 64, "the size of each node's filesystem")
	ensembles  = flag.Int("ensembles", 32, "how many ensembles the cluster has")
	filesystem = flag.String("fs", "", "tmpfs or ext4; by default the tests use one or the other")
	overwrite  = flag.Duration("overwrite", 3*time.Second, "how long to overwrite keys on the full disks")
)

const (
	nodes      = 5
	writers    = 8
	valueBytes = 10_000
	holds      = 90
	// confirms is how many holds are confirmed at each stage.
	confirms = holds / 3
)

var must = devtest.Must

// cluster is five nodes at their default settings, each with a filesystem of its own.
type cluster struct {
	*devcluster.Cluster
	t      *testing.T
	client *client.Client
	// keys counts the keys that have been written, which are numbered from zero.
	keys atomic.Int64
	held []client.Item
}

// start gives the first nodes disks of the usual size, and the given number at the end larger ones.
func start(t *testing.T, kind string, larger int) *cluster {
	return startSized(t, kind, *diskMiB, larger)
}

func startSized(t *testing.T, kind string, usualMiB, larger int) *cluster {
	if testing.Short() {
		t.Skip("filling disks takes a while")
	}
	if *filesystem != "" {
		kind = *filesystem
	}
	dir := t.TempDir()
	for i := range nodes {
		mib := usualMiB
		if i >= nodes-larger {
			mib *= 4
		}
		mount(t, kind, filepath.Join(dir, fmt.Sprint("n", i)), mib)
	}
	c := &cluster{Cluster: devtest.Start(t, devcluster.Config{Dir: dir, Nodes: nodes, Ensembles: *ensembles}), t: t}
	var err error
	c.client, err = client.Dial(devtest.Context(t), client.Options{Addrs: c.Address()})
	must(t, err)
	t.Cleanup(func() { c.client.Close() })

	for i := range holds {
		seat := client.Item{Key: fmt.Sprint("seat", i), Value: []byte("hold:ann")}
		seat.Version, err = c.client.CompareAndSet(devtest.Context(t), time.Hour, seat)
		must(t, err)
		c.held = append(c.held, seat)
	}
	return c
}

func mount(t *testing.T, kind, path string, mib int) {
	must(t, os.Mkdir(path, 0o700))
	commands := [][]string{{"mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", mib, "m"), "none", path}}
	if kind == "ext4" {
		image := path + ".img"
		// Without -m 0, root could go on writing when the disk says that it is full.
		commands = [][]string{{"mkfs.ext4", "-q", "-m", "0", "-b", "4096", image, fmt.Sprint(mib, "m")}, {"mount", "-o", "loop", image, path}}
	}
	for _, command := range commands {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("this test needs to mount %s, which takes root: %v: %s", kind, err, out)
		}
	}
	t.Cleanup(func() { must(t, exec.Command("umount", "--lazy", path).Run()) })
}

func isOOM(err error) bool { return err != nil && strings.Contains(err.Error(), "OOM") }

func (c *cluster) eventually(try func() error) {
	c.t.Helper()
	must(c.t, devcluster.Until(devtest.Context(c.t), 20*time.Millisecond, try))
}

func noise(bytes int) []byte {
	value := make([]byte, bytes)
	for at := range value {
		value[at] = byte(rand.Uint32())
	}
	return value
}

// set writes a value that cannot be compressed, and that begins with its key.
func (c *cluster) set(i int64) error {
	value := noise(valueBytes)
	key := fmt.Sprint("k", i)
	copy(value, key+":")
	_, err := c.client.Do(c.t.Context(), "SET", key, string(value))
	return err
}

// each calls f from several goroutines, for every number from one up to another, until it succeeds.
func (c *cluster) each(from, to int64, f func(i int64) error) {
	c.t.Helper()
	var next atomic.Int64
	next.Store(from)
	var running sync.WaitGroup
	for range writers {
		running.Go(func() {
			for i := next.Add(1) - 1; i < to && !c.t.Failed(); i = next.Add(1) - 1 {
				ctx, cancel := context.WithTimeout(c.t.Context(), devtest.Patience)
				if err := devcluster.Until(ctx, 20*time.Millisecond, func() error { return f(i) }); err != nil {
					c.t.Errorf("key %d: %v", i, err)
				}
				cancel()
			}
		})
	}
	running.Wait()
	if c.t.Failed() {
		c.t.FailNow()
	}
}

// grow writes keys until they take the given percentage of a disk of the usual size.
func (c *cluster) grow(percent int) {
	c.t.Helper()
	keys := int64(*diskMiB) << 20 * int64(percent) / 100 / valueBytes
	c.each(c.keys.Swap(keys), keys, c.set)
}

func (c *cluster) growUntilRefused() {
	c.t.Helper()
	for {
		err := c.set(c.keys.Load())
		if isOOM(err) {
			c.t.Logf("growth is refused with keys of %d%% of a disk", c.keys.Load()*valueBytes*100>>20/int64(*diskMiB))
			return
		} else if err == nil {
			c.keys.Add(1)
		}
		c.wantAllRunning()
	}
}

// overwriteAndGrow writes as fast as it can. Now and then it tries a new key, or confirms a hold.
func (c *cluster) overwriteAndGrow() (done int64) {
	var succeeded, refused, failed atomic.Int64
	var running sync.WaitGroup
	end := time.Now().Add(*overwrite)
	for writer := range writers {
		running.Go(func() {
			for n := 0; time.Now().Before(end); n++ {
				if writer == 0 && n%10 == 0 && c.set(c.keys.Load()) == nil {
					c.keys.Add(1)
				}
				switch err := c.set(rand.Int64N(c.keys.Load())); {
				case err == nil:
					succeeded.Add(1)
				case isOOM(err):
					refused.Add(1)
					time.Sleep(5 * time.Millisecond)
				default:
					failed.Add(1)
				}
			}
		})
	}
	confirmsRefused := 0
	for _, seat := range c.takeHolds() {
		if _, err := c.client.CompareAndSet(c.t.Context(), 0, seat); isOOM(err) {
			confirmsRefused++
		}
		time.Sleep(*overwrite / confirms)
	}
	running.Wait()
	c.t.Logf("%d of %d confirms were refused meanwhile", confirmsRefused, confirms)
	c.t.Logf("overwrites in %v: %d done (%d%% of a disk), %d refused, %d other errors",
		*overwrite, succeeded.Load(), succeeded.Load()*valueBytes*100>>20/int64(*diskMiB), refused.Load(), failed.Load())
	c.wantAllRunning()
	return succeeded.Load()
}

func (c *cluster) wantAllRunning() {
	c.t.Helper()
	if live := c.Live(); len(live) != nodes {
		c.t.Fatalf("only %v are running", live)
	}
}

func (c *cluster) readAll() {
	c.t.Helper()
	c.each(0, c.keys.Load(), func(i int64) error {
		key := fmt.Sprint("k", i)
		item, err := c.client.Get(c.t.Context(), key)
		if err == nil && !strings.HasPrefix(string(item.Value), key+":") {
			c.t.Errorf("%s has lost its value", key)
		}
		return err
	})
}

// takeHolds returns some holds, with the longer values that confirm them.
func (c *cluster) takeHolds() []client.Item {
	taken := c.held[:confirms]
	c.held = c.held[confirms:]
	for i := range taken {
		taken[i].Value = []byte("sold:ann, order 20270104-000123")
	}
	return taken
}

// confirm sells some seats. None may be refused for want of room.
func (c *cluster) confirm() {
	c.t.Helper()
	for _, seat := range c.takeHolds() {
		c.eventually(func() error {
			_, err := c.client.CompareAndSet(c.t.Context(), 0, seat)
			if isOOM(err) {
				c.t.Fatalf("confirming %s: %v", seat.Key, err)
			}
			item, err := c.client.Get(c.t.Context(), seat.Key)
			if string(item.Value) != string(seat.Value) {
				return errors.Join(fmt.Errorf("%s is %q", seat.Key, item.Value), err)
			}
			return nil
		})
	}
}

func (c *cluster) restart() {
	c.t.Helper()
	devcluster.Kill(c.Nodes()...)
	must(c.t, devcluster.StartAll(devtest.Context(c.t), c.Nodes()...))
	must(c.t, c.WaitServing(devtest.Context(c.t)))
}

func (c *cluster) delete(i int64) error {
	_, err := c.client.Do(c.t.Context(), "DEL", fmt.Sprint("k", i))
	return err
}

func (c *cluster) deleteAll() { c.each(0, c.keys.Swap(0)+1, c.delete) }

// wantRecovery waits for growth, and then for every peer to have caught up.
func (c *cluster) wantRecovery() {
	c.t.Helper()
	began := time.Now()
	c.eventually(func() error {
		_, err := c.client.Do(c.t.Context(), "SET", "new", "key")
		return err
	})
	growing := time.Since(began)
	must(c.t, c.WaitHealthy(devtest.Context(c.t)))
	c.t.Logf("growing after %v, and healthy after %v", growing.Round(time.Millisecond), time.Since(began).Round(time.Millisecond))
	c.wantAllRunning()
}

// intruder is another program, which takes every free byte of the nodes' disks.
type intruder []*os.File

func (c *cluster) intrude() (files intruder) {
	for _, n := range c.Nodes() {
		file, err := os.Create(filepath.Join(n.Data, "intruder"))
		must(c.t, err)
		c.t.Cleanup(func() { file.Close() })
		files = append(files, file)
	}
	files.fill()
	return files
}

var zeroes = make([]byte, 1<<20)

func (in intruder) fill() {
	for _, file := range in {
		for _, size := range []int{len(zeroes), 4096} {
			for err := error(nil); err == nil; {
				_, err = file.Write(zeroes[:size])
			}
		}
	}
}

// persist goes on taking whatever comes free, until leave is called.
func (in intruder) persist(t *testing.T) (leave func()) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			in.fill()
		}
	})
	return func() {
		stop()
		running.Wait()
		for _, file := range in {
			must(t, file.Truncate(0))
		}
	}
}

func (c *cluster) goOnWhileFull() {
	c.t.Helper()
	if c.overwriteAndGrow() == 0 {
		c.t.Error("no overwrite succeeded")
	}
	c.confirm()
	c.restart()
	c.readAll()
	c.confirm()
	c.deleteAll()
	c.wantRecovery()
}

func TestKeysFillEveryDisk(t *testing.T) {
	c := start(t, "ext4", 0)
	c.grow(30)
	c.growUntilRefused()
	c.goOnWhileFull()
}

// The first values take little room, and a full cluster must accept the second ones.
func TestWritesThatAreNoGrowthFitAFullDisk(t *testing.T) {
	for name, w := range map[string]struct {
		width, firstBytes, secondBytes int
		timer                          []string
		intruder                       bool
	}{
		"confirms":                    {400, 100, 350, []string{"PX", "3600000"}, false},
		"confirms after an intruder":  {400, 100, 350, []string{"PX", "3600000"}, true},
		"values that do not compress": {25, 4000, 4000, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "tmpfs", 0)
			send := func(row int64, command []string, value func() string, options ...string) error {
				for seat := range w.width {
					command = append(command, fmt.Sprintf("{row%d}:%d", row, seat))
					if value != nil {
						command = append(command, value())
					}
				}
				_, err := c.client.Do(t.Context(), append(command, options...)...)
				return err
			}
			var rows int64
			for enough := int64(2 * *diskMiB << 20 / (w.width * w.firstBytes)); rows < enough; {
				err := send(rows, []string{"MSETEX", fmt.Sprint(w.width)}, func() string { return string(zeroes[:w.firstBytes]) }, w.timer...)
				if isOOM(err) {
					break
				} else if err == nil {
					rows++
				}
				c.wantAllRunning()
			}
			if w.intruder {
				c.awaitBallast(75)
				c.intrude()
			}
			c.each(0, rows, func(row int64) error {
				return send(row, []string{"MSET"}, func() string { return string(noise(w.secondBytes)) })
			})
			c.restart()
			c.each(0, rows+1, func(row int64) error { return send(row, []string{"DEL"}, nil) })
			c.wantRecovery()
		})
	}
}

// The old and the new values of the one ensemble do not both fit on the disks of the two that return.
func TestARepairLeavesRoomToDelete(t *testing.T) {
	c := start(t, "tmpfs", 0)
	keys := int64(*diskMiB) << 20 * 52 / 100 / valueBytes
	key := func(i int64) string { return fmt.Sprint("{gig}:", i) }
	writeAll := func() {
		c.each(0, keys, func(i int64) error {
			_, err := c.client.Do(t.Context(), "SET", key(i), string(noise(valueBytes)))
			return err
		})
	}
	writeAll()
	must(t, c.WaitHealthy(devtest.Context(t)))
	away := c.Nodes()[3:]
	devcluster.Kill(away...)
	writeAll()
	must(t, devcluster.StartAll(devtest.Context(t), away...))
	time.Sleep(5 * time.Second) // for the repairs to go as far as they will
	c.each(0, keys, func(i int64) error {
		_, err := c.client.Do(t.Context(), "DEL", key(i))
		return err
	})
	c.wantRecovery()
}

// awaitBallast waits until each node has taken the given percentage of its disk.
func (c *cluster) awaitBallast(percent uint64) {
	c.t.Helper()
	for _, n := range c.Nodes() {
		c.eventually(func() error {
			var disk syscall.Statfs_t
			if err := syscall.Statfs(n.Data, &disk); err != nil || disk.Bavail*100 > disk.Blocks*(100-percent) {
				return errors.Join(fmt.Errorf("%d blocks of %d are still free", disk.Bavail, disk.Blocks), err)
			}
			return nil
		})
	}
}

func TestAnotherProgramFillsEveryDisk(t *testing.T) {
	c := start(t, "tmpfs", 0)
	c.grow(40)
	c.intrude()
	c.growUntilRefused()
	c.goOnWhileFull()
}

func TestAnotherProgramTakesEveryByteThatComesFree(t *testing.T) {
	c := start(t, "ext4", 0)
	c.grow(30)
	leave := c.intrude().persist(t)
	c.growUntilRefused()
	c.overwriteAndGrow()
	c.confirm()
	c.restart()
	c.readAll()
	c.confirm()
	left := c.keys.Add(-100)
	c.each(left, left+100, c.delete)
	leave()
	c.wantRecovery()
	c.readAll()
}

func TestTwoDisksOfFiveFill(t *testing.T) {
	c := start(t, "tmpfs", 3)
	c.grow(150)
	c.overwriteAndGrow()
	c.confirm()
	c.restart()
	c.readAll()
	c.deleteAll()
	c.wantRecovery()
	// The two have their room back, and can be relied on.
	devcluster.Kill(c.Nodes()[3:]...)
	c.grow(20)
	c.readAll()
}
