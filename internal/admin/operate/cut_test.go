package operate_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// chains are writers, each of which sets its step i only once step i-1 has been acknowledged. The steps fall in
// different ensembles, so only a backup of one instant has no gap.
type chains struct {
	c    cluster
	done [8]atomic.Int64
}

func (c cluster) startChains() *chains {
	ch, cl := &chains{c: c}, c.dial()
	var writers sync.WaitGroup
	c.t.Cleanup(writers.Wait)
	for w := range ch.done {
		writers.Go(func() {
			for c.t.Context().Err() == nil {
				if _, err := cl.Do(c.t.Context(), "SET", fmt.Sprint(w, " ", ch.done[w].Load()), "x"); err == nil {
					ch.done[w].Add(1)
				}
			}
		})
	}
	c.eventually(func() error {
		if ch.done[0].Load() < 20 {
			return fmt.Errorf("only %d steps so far", ch.done[0].Load())
		}
		return nil
	})
	return ch
}

func (ch *chains) checkBackup(dir string) {
	t, before := ch.c.t, make([]int64, len(ch.done))
	for w := range before {
		before[w] = ch.done[w].Load()
	}
	ch.c.succeeds("backup "+dir, "Saved")
	b, err := backup.Open(t.Context(), dir)
	must(t, err)
	var mu sync.Mutex
	steps := make([][]int64, len(ch.done))
	must(t, b.Load(t.Context(), 1, func(_ context.Context, _ int, entries []byte) error {
		mu.Lock()
		defer mu.Unlock()
		return backup.Entries(entries, func(e table.Entry) error {
			var w, step int64
			_, err := fmt.Sscan(string(e.Key), &w, &step)
			steps[w] = append(steps[w], step)
			return err
		})
	}, func(int) {}))
	for w, saved := range steps {
		if count := int64(len(saved)); count < before[w] || count > 0 && slices.Max(saved) != count-1 {
			t.Errorf("the backup has %d steps of writer %d, up to %d; %d were acknowledged before it", count, w, slices.Max(append(saved, 0)), before[w])
		}
	}
}

func TestABackupIsOneInstantOfTheWholeCluster(t *testing.T) {
	c := start(t, devcluster.Config{Ensembles: 256})
	ch := c.startChains()
	ch.checkBackup(t.TempDir())

	// A node that has pinned keys dies as soon as the first file is there.
	dir := t.TempDir()
	var killer sync.WaitGroup
	killer.Go(func() {
		for files := []os.DirEntry(nil); len(files) < 2 && !t.Failed(); files, _ = os.ReadDir(dir) {
		}
		c.Node("n2").Kill()
	})
	ch.checkBackup(dir)
	killer.Wait()

	c.Node("n1").Freeze()
	ch.checkBackup(t.TempDir())
}

func TestABackupIsTakenDuringARebalance(t *testing.T) {
	c := start(t, devcluster.Config{Ensembles: 256})
	ch := c.startChains()
	c.grow()
	c.succeeds("rebalance", "")
	ch.checkBackup(t.TempDir())
}

// holdCuts takes as many cuts as one address may, and reads none of them.
func (c cluster) holdCuts(credentials auth.Client) (held []backup.Cut) {
	for range 2 {
		operator, err := admin.NewClient(c.Addrs(), credentials)
		must(c.t, err)
		c.t.Cleanup(operator.Close)
		from, err := operator.Transfer(devtest.Context(c.t))
		must(c.t, err)
		cut, err := from.Cut(devtest.Context(c.t))
		must(c.t, err)
		c.t.Cleanup(cut.Release)
		held = append(held, cut)
	}
	return held
}

func TestABackupThatEndsMakesRoomForTheNext(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	c.holdCuts(auth.Client{})[0].Release()
	for range 3 {
		c.backup()
	}
}

func TestKnownU3BackupsThatNeverEndDelayAnotherWithTheSamePassword(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	c.holdCuts(auth.Client{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := c.Admin(ctx, "backup", filepath.Join(t.TempDir(), "backup"))
	knownbug.Expect(t, "U3", err)
}

func TestKnownL32OneEnsembleWithoutALeaderStopsAllBackups(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 3})
	c.backup()
	c.Node("n2").Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := c.Admin(ctx, "backup", filepath.Join(t.TempDir(), "backup"))
	knownbug.Expect(t, "L32", err)
}

// These readers have the backup's own address.
func TestReadersThatStallDoNotDelayABackupWithTheAdminPassword(t *testing.T) {
	dir := t.TempDir()
	must(t, auth.Generate(dir, nil, time.Hour))
	c := start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Credentials: dir})
	reader, err := auth.LoadClient(auth.ClientFiles(dir, auth.Read))
	must(t, err)
	c.holdCuts(reader)
	if out, err := c.Admin(devtest.Context(t), "backup", filepath.Join(t.TempDir(), "backup")); err != nil || !strings.Contains(out, "Saved") {
		t.Errorf("the backup says %q, %v", out, err)
	}
}

// A node that wakes from a freeze finds such requests in its sockets.
func TestANodeIsNotReservedForACoordinatorThatHasGivenUp(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	at, coordinator := c.address(), rpc.NewCaller(nil)
	defer coordinator.Close()
	coordinator.Cluster = at.Name.Cluster
	reserve := func(until int64) error {
		return coordinator.Call(devtest.Context(t), at.Nodes[0].Peer(), "/member/v2/cut/reserve", map[string]int64{"ID": 1, "Until": until}, nil)
	}
	if err := reserve(1); !strings.Contains(fmt.Sprint(err), "too late") {
		t.Errorf("a stale request got %v", err)
	}
	must(t, reserve(1<<62))
}

func TestAFollowersNextCutTakesOverFromThoseThatANodeSawNoEndOf(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	at, coordinator := c.address(), rpc.NewCaller(nil)
	defer coordinator.Close()
	coordinator.Cluster = at.Name.Cluster
	// No coordinator sends its order, and the node has missed every base.
	for id := range int64(4) {
		claim := map[string]int64{"ID": id + 1, "Base": id + 100, "Series": 7, "Until": 1 << 62}
		must(t, coordinator.Call(devtest.Context(t), at.Nodes[0].Peer(), "/member/v2/cut/reserve", claim, nil))
	}
}
