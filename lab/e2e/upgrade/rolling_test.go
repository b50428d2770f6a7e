package upgrade

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/store"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

var today, tomorrow = compat.Release.Newest, compat.Release.Newest + 1

type build func(testing.TB) (binary string)

var old, next build = devtest.Binary, devtest.NextBinary

// mixed is a cluster each of whose nodes has one of the two releases installed. Commands are the old one's.
type mixed struct {
	*devcluster.Cluster
	t         *testing.T
	installed map[int]string
}

func launch(t *testing.T, cfg devcluster.Config, releases ...build) mixed {
	m := mixed{t: t, installed: map[int]string{}}
	for i, r := range releases {
		m.installed[i] = r(t)
	}
	cfg.Nodes, cfg.Ensembles = len(releases), 8
	attach := cfg.Attach
	cfg.Attach = func(n *devcluster.Node, cmd *exec.Cmd) error {
		if cmd.Path = m.installed[n.Index]; attach != nil {
			return attach(n, cmd)
		}
		return nil
	}
	m.Cluster = devtest.Launch(t, cfg)
	return m
}

func start(t *testing.T, cfg devcluster.Config, releases ...build) mixed {
	next(t) // No compiler must run beside the cluster.
	m := launch(t, cfg, releases...)
	devtest.Must(t, m.Init(m.ctx()))
	devtest.Must(t, m.WaitHealthy(m.ctx()))
	return m
}

func (m mixed) ctx() context.Context { return devtest.Context(m.t) }

func (m mixed) run(args ...string) string {
	m.t.Helper()
	out, err := m.Admin(m.ctx(), args...)
	devtest.Must(m.t, err)
	return out
}

func (m mixed) runNext(args ...string) {
	m.t.Helper()
	if out, err := exec.CommandContext(m.ctx(), next(m.t), append(args, "--addr", m.Address()[0])...).CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %v\n%s", args, err, out)
	}
}

func wantText(t *testing.T, got any, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(fmt.Sprint(got), phrase) {
			t.Fatalf("want %q in: %v", phrase, got)
		}
	}
}

// comesToSay repeats a command until its output or its error has a phrase. The node that answers may be the last to
// hear of a change, and on a busy machine another may seem silent.
func (m mixed) comesToSay(command, phrase string) {
	m.t.Helper()
	ctx := m.ctx()
	devtest.Must(m.t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
		if said := fmt.Sprint(m.Admin(ctx, strings.Fields(command)...)); !strings.Contains(said, phrase) {
			return fmt.Errorf("want %q from tutti %s, got: %s", phrase, command, said)
		}
		return nil
	}))
}

func (m mixed) finalize() { m.comesToSay("upgrade finalize", fmt.Sprintf("at version %d. ", tomorrow)) }

// roll follows docs/operations.md.
func (m mixed) roll(to build, nodes ...*devcluster.Node) {
	m.t.Helper()
	for _, n := range nodes {
		if n.Running() {
			m.run("ok-to-stop", n.Name, "--wait", "2m")
		}
		m.installed[n.Index] = to(m.t)
		devtest.Must(m.t, n.Restart(m.ctx()))
		devtest.Must(m.t, m.WaitHealthy(m.ctx()))
	}
}

func (m mixed) reaches(stage admin.Stage, version compat.Version) {
	m.t.Helper()
	m.comesToSay("upgrade status --json", fmt.Sprintf(`{"stage":%q,"cluster_version":%d,`, stage, version))
}

// oldReleaseGivesUp starts a node that is not running. It must end by itself, for good, and say why.
func (m mixed) oldReleaseGivesUp(n *devcluster.Node) {
	m.t.Helper()
	m.installed[n.Index] = old(m.t)
	_ = n.Start(m.ctx()) // It may or may not get as far as listening.
	wantText(m.t, n.Wait(m.ctx()), "exit status 78")
	wantText(m.t, n.LogTail(1), "no way back")
}

func (m mixed) understoodEveryMessage() {
	for _, n := range m.Nodes() {
		if log, err := os.ReadFile(n.Log); err != nil || strings.Contains(string(log), "ignored a message") {
			m.t.Errorf("%s has read a message that it did not understand (%v)", n, err)
		}
	}
}

// sell runs a checked sale, and counts through a gateway of the old release, until stop is called. No request may fail.
func (m mixed) sell() (stop func()) {
	gateway, err := m.AddGateway(m.ctx())
	devtest.Must(m.t, err)
	over, end := context.WithCancel(context.Background())
	selling, begin := context.WithCancel(context.Background())
	sale := onsale.Defaults()
	sale.Connect = onsale.Tutti(client.Options{Addrs: m.Address(), Timeout: time.Minute, StartWithin: 2 * time.Second})
	sale.Seats, sale.Reads, sale.Writes, sale.Stop = 30_000, 500, 500, over.Done()
	sale.Progress = func(time.Duration, onsale.Summary) { begin() }
	var load sync.WaitGroup
	load.Go(func() {
		defer begin()
		report, err := onsale.Run(m.t.Context(), sale)
		if err != nil {
			m.t.Error(err)
		} else if m.t.Logf("%+v", report.Summary); report.Err() != nil || len(report.Failures) > 0 {
			m.t.Errorf("the sale ended with %v, and these requests failed: %v", report.Err(), report.Failures)
		}
	})
	load.Go(func() {
		stock := redis.NewClient(&redis.Options{Addr: gateway.Addr, MaxRetries: -1, ReadTimeout: time.Minute})
		defer stock.Close()
		const counters = 16
		for i := int64(0); over.Err() == nil; i++ {
			if got, err := stock.Incr(m.t.Context(), fmt.Sprint("counter", i%counters)).Result(); err != nil || got != i/counters+1 {
				m.t.Errorf("request %d through the gateway got %d: %v", i, got, err)
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	<-selling.Done()
	return func() {
		end()
		load.Wait()
	}
}

// It goes to the next release, back, and forward again for good.
func TestARollingUpgradeFailsNoRequest(t *testing.T) {
	next(t) // No compiler must run beside the cluster.
	// The long lease keeps a busy machine from looking like a frozen one.
	m := start(t, devcluster.Config{Lease: 2 * time.Second}, old, old, old)
	nodes, stop := m.Nodes(), m.sell()
	defer stop()
	m.roll(next, nodes...)
	m.reaches(admin.Rolled, today)
	m.roll(old, nodes...)
	m.reaches(admin.Finalized, today)
	m.roll(next, nodes...)
	m.finalize()
	m.reaches(admin.Finalized, tomorrow)
	m.roll(next, nodes[0]) // It reads both formats back from its disk.
	stop()
	m.understoodEveryMessage()
}

// readsStore returns what today's code makes of a node's store, stamp or no stamp.
func readsStore(t *testing.T, n *devcluster.Node) error {
	copied, err := n.Snapshot()
	devtest.Must(t, err)
	defer copied.Remove()
	s, err := store.Open(filepath.Join(string(copied), "store"), store.Options{})
	devtest.Must(t, err)
	defer s.Close()
	return s.Replay(new(core.Image).Load)
}

func TestFinalizeWaitsForEveryNodeAndThenShutsTheOldReleaseOut(t *testing.T) {
	t.Parallel()
	m := start(t, devcluster.Config{}, next, next, old)
	n := m.Node("n2")
	m.reaches(admin.Rolling, today)
	m.comesToSay("status", "upgrade    unfinished")
	m.comesToSay("upgrade finalize", "the release of node n2")

	m.roll(next, n)
	devtest.Must(t, n.Terminate(m.ctx()))
	m.comesToSay("upgrade finalize", "node n2 does not answer")
	devtest.Must(t, readsStore(t, n))
	unstamped, err := n.Snapshot()
	devtest.Must(t, err)
	m.roll(next, n)
	m.finalize()
	m.finalize()

	writer := connect(t, m.Cluster)
	devtest.Must(t, devcluster.Until(m.ctx(), 100*time.Millisecond, func() error {
		if err := writer.Set(t.Context(), "seat", "sold", 0).Err(); err != nil || !errors.Is(readsStore(t, n), core.ErrDamaged) {
			return fmt.Errorf("no write has been stored in the new format (%v)", err)
		}
		return nil
	}))
	n.Kill()
	leavesAlone(t, n.Data, func() { m.oldReleaseGivesUp(n) })

	// As far as this disk knows, the node was away all the while.
	devtest.Must(t, n.Restore(unstamped))
	m.oldReleaseGivesUp(n)
	devtest.Must(t, readsStore(t, n))
	m.roll(next, n)
	n.Kill()
	stamped, err := n.Snapshot()
	devtest.Must(t, err)
	m.oldReleaseGivesUp(n)

	// A replacement that is refused must not have cost the node its identity.
	devtest.Must(t, n.Wipe())
	m.oldReleaseGivesUp(n)
	devtest.Must(t, n.Restore(stamped))
	m.roll(next, n)
	m.understoodEveryMessage()
}

func TestAnInterruptedFinalizeEndsByItself(t *testing.T) {
	t.Parallel()
	var disk fault.Switch
	m := start(t, devcluster.Config{Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		if n.Name != "n2" {
			return nil
		}
		return disk.Attach(cmd)
	}}, next, next, old)
	n := m.Node("n2")
	m.roll(next, n)
	// The disk fails first before the root's decision, and then only after it.
	draft := filepath.Join(n.Data, "identity.new")
	devtest.Must(t, os.Mkdir(draft, 0o700))
	m.comesToSay("upgrade finalize", "node n2 could not write")
	m.reaches(admin.Rolled, today)
	devtest.Must(t, disk.Change(func(s *fault.State) { s.Irreplaceable = "identity" })(m.ctx()))
	devtest.Must(t, os.Remove(draft))
	ctx, interrupt := context.WithCancel(m.ctx())
	var command sync.WaitGroup
	defer command.Wait()
	defer interrupt()
	command.Go(func() {
		for ctx.Err() == nil {
			_, _ = m.Admin(ctx, "upgrade", "finalize")
		}
	})
	m.comesToSay("upgrade status", "room on their disks: n2.")
	interrupt()
	devcluster.Kill(m.Nodes()...)
	m.oldReleaseGivesUp(m.Node("n0"))

	// With no root, this node still knows that there is no way back.
	m.installed[0] = next(t)
	devtest.Must(t, m.Node("n0").Start(m.ctx()))
	m.reaches(admin.Finalizing, today)

	devtest.Must(t, disk.Change(func(s *fault.State) { s.Irreplaceable = "" })(m.ctx()))
	devtest.Must(t, devcluster.StartAll(m.ctx(), m.Nodes()...))
	m.reaches(admin.Finalized, tomorrow)
}

// follow returns once that release's command has saved a cut.
func (m mixed) follow(release build, dir string) *exec.Cmd {
	cmd := exec.CommandContext(m.ctx(), release(m.t), "backup", dir, "--follow", "--addr", m.Address()[0])
	awaitFirstCut(m.t, cmd)
	return cmd
}

// awaitFirstCut starts a backup that follows.
func awaitFirstCut(t *testing.T, cmd *exec.Cmd) {
	cmd.Stderr = new(strings.Builder)
	out, err := cmd.StdoutPipe()
	devtest.Must(t, errors.Join(err, cmd.Start()))
	t.Cleanup(func() { _ = cmd.Wait() })
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.Contains(lines.Text(), "Following."); {
	}
}

func TestFinalizeEndsNoBackupThatFollows(t *testing.T) {
	t.Parallel()
	m, dir := start(t, devcluster.Config{}, old), t.TempDir()
	m.Node("n0").Kill()
	m.roll(next, m.Node("n0"))
	follower := m.follow(old, dir)
	m.comesToSay("upgrade finalize", "restart it with the new release")
	_, _ = follower.Process.Kill(), follower.Wait()
	m.follow(next, dir)
	m.finalize()
}

// No node can know of a follower that stays away for any length of time, so it must stop without harm.
func TestABackupThatMissedAFinalizeStopsAndIsRestoredWhole(t *testing.T) {
	t.Parallel()
	m := start(t, devcluster.Config{}, old)
	m.Node("n0").Kill()
	m.roll(next, m.Node("n0"))
	door, dir := connect(t, m.Cluster), t.TempDir()
	ask(t, door, words("SET seat sold"))
	want := []stored{read(t, door, "seat")}
	follower := m.follow(old, dir)
	devtest.Must(t, follower.Process.Signal(syscall.SIGSTOP))
	m.finalize()
	devtest.Must(t, follower.Process.Signal(syscall.SIGCONT))
	wantText(t, fmt.Sprint(follower.Wait(), follower.Stderr), "exit status 1", "wrong release")
	m.Kill()
	compare(t, connect(t, start(t, devcluster.Config{Backup: dir}, old).Cluster), want, false)
}

func TestNodesOfEitherReleaseJoinAndBackupsKeepTheirVersion(t *testing.T) {
	t.Parallel()
	m := start(t, devcluster.Config{}, old, next, next)
	for i, r := range []build{next, old} {
		n := m.Nodes()[i]
		n.Kill()
		devtest.Must(t, n.Wipe())
		m.roll(r, n)
	}
	writer := connect(t, m.Cluster)
	devtest.Must(t, devcluster.Until(m.ctx(), 50*time.Millisecond, func() error { return writer.Set(t.Context(), "seat", "sold", 0).Err() }))
	want := []stored{read(t, writer, "seat")}
	before, after := t.TempDir(), t.TempDir()
	m.run("backup", t.TempDir())
	m.runNext("backup", before)
	m.roll(next, m.Node("n1"))
	m.finalize()
	m.comesToSay("backup "+t.TempDir(), "wrong release")
	m.runNext("backup", after)
	m.Kill()

	compare(t, connect(t, start(t, devcluster.Config{Backup: before}, old).Cluster), want, false)

	m = launch(t, devcluster.Config{}, old)
	m.comesToSay("restore "+after, "use a newer one")
	out, _ := exec.CommandContext(m.ctx(), next(t), "restore", after, "--peers", "1", "--addr", m.Addrs()[0]).CombinedOutput()
	wantText(t, string(out), "the backup needs cluster version")
	m.installed[0] = next(t)
	devtest.Must(t, m.Node("n0").Restart(m.ctx()))
	m.runNext("restore", after, "--peers", "1")
	_, _ = m.Admin(m.ctx(), "status") // It gives the name, and fails while the cluster is closed.
	m.run("open")
	m.reaches(admin.Finalized, tomorrow)
	compare(t, connect(t, m.Cluster), want, false)
}

// leavesAlone requires that no file changes but locks.
func leavesAlone(t *testing.T, dir string, do func()) {
	t.Helper()
	fingerprints := func() map[string]string {
		all := map[string]string{}
		devtest.Must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() || strings.EqualFold(info.Name(), "lock") {
				return err
			}
			contents, err := os.ReadFile(path)
			all[path] = fmt.Sprintf("%x %v", sha256.Sum256(contents), info.ModTime())
			return err
		}))
		return all
	}
	before := fingerprints()
	do()
	if after := fingerprints(); !maps.Equal(before, after) {
		t.Errorf("the directory has changed from %v to %v", before, after)
	}
}
