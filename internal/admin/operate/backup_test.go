package operate_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

// launch starts nodes that wait for a restore.
func launch(t *testing.T, cfg devcluster.Config) cluster { return cluster{devtest.Launch(t, cfg), t} }

func (c cluster) backup() string {
	c.t.Helper()
	dir := filepath.Join(c.t.TempDir(), "backup")
	c.succeeds("backup "+dir, "Saved")
	return dir
}

func (c cluster) get(key string) client.Item {
	c.t.Helper()
	item, err := c.dial().Get(devtest.Context(c.t), key)
	must(c.t, err)
	return item
}

const rowSeats = 200

// row returns keys of one slot, which are only ever written together.
func row(r int) (keys []string) {
	for seat := range rowSeats {
		keys = append(keys, fmt.Sprintf("{row%d}:%d", r, seat))
	}
	return keys
}

func setRow(ctx context.Context, cl *client.Client, r int, value string) error {
	args := []string{"MSET"}
	for _, key := range row(r) {
		args = append(args, key, value)
	}
	_, err := cl.Do(ctx, args...)
	return err
}

func TestABackupIsConsistentThroughWritesAndFailovers(t *testing.T) {
	old := start(t, devcluster.Config{Ensembles: 256})
	var (
		cl           = old.dial()
		acknowledged [8]atomic.Int64
		before       [len(acknowledged)]int64
		writers      sync.WaitGroup
	)
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	for r := range acknowledged {
		writers.Go(func() {
			for n := int64(1); writing.Err() == nil; n++ {
				if setRow(writing, cl, r, fmt.Sprint(n)) == nil {
					acknowledged[r].Store(n)
				}
			}
		})
		old.eventually(func() error {
			if before[r] = acknowledged[r].Load(); before[r] == 0 {
				return errors.New("no write yet")
			}
			return nil
		})
	}
	// One leader in five freezes, and another dies, once the backup has begun.
	dir := t.TempDir()
	writers.Go(func() {
		for files := []os.DirEntry(nil); len(files) == 0 && writing.Err() == nil; files, _ = os.ReadDir(dir) {
		}
		old.Node("n1").Freeze()
		old.Node("n2").Kill()
	})
	old.succeeds("backup "+dir, "Saved 1,600 keys")
	stop()
	writers.Wait()
	old.Kill()

	cl = cluster{devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 7, Backup: dir}), t}.dial()
	for r := range acknowledged {
		items, err := cl.MGet(devtest.Context(t), row(r)...)
		must(t, err)
		for _, item := range items {
			if n, _ := strconv.ParseInt(string(item.Value), 10, 64); n < before[r] || string(item.Value) != string(items[0].Value) {
				t.Fatalf("%s is %q and its neighbour %q; %d was acknowledged before the backup", item.Key, item.Value, items[0].Value, before[r])
			}
		}
	}
}

func TestARestoreKeepsExpiriesAndNeverRepeatsAVersion(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3})
	c.sell("seat")
	ends := time.Now().Add(time.Hour)
	for key, at := range map[string]time.Time{"hold": ends, "lapsed": time.Now().Add(time.Second)} {
		_, err := c.dial().Do(devtest.Context(t), "SET", key, "ann", "PXAT", fmt.Sprint(at.UnixMilli()))
		must(t, err)
	}
	_, err := c.dial().Do(devtest.Context(t), "SET", "timed", "ann", "EX", "3600")
	must(t, err)
	dir := c.backup()
	// After the backup, the old cluster gives up data and so begins a new generation.
	c.load()
	devcluster.Kill(c.Nodes()...)
	must(t, errors.Join(c.Node("n0").Wipe(), c.Node("n1").Wipe(), devcluster.StartAll(devtest.Context(t), c.Nodes()...)))
	c.fails("status", "the disks of n0, n1 are lost")
	c.succeeds("recover --accept-data-loss --yes", "Restarted")
	c.succeeds("open", "")
	used := c.sell("{seat}later")
	c.fails("restore "+dir, "already belong")

	for _, nodes := range []int{1, 6} {
		c.Kill()
		c = launch(t, devcluster.Config{Nodes: nodes})
		c.succeeds(fmt.Sprint("restore ", dir, " --peers ", min(nodes, 5)), "32 ensembles")
		c.succeeds("open", "")
		if seat := c.get("seat"); len(seat.Value) == 0 || seat.Version <= used || seat.Version >= 1<<53 {
			t.Errorf("the seat is %q at version %d; %d has been used", seat.Value, seat.Version, used)
		}
		used = c.sell("{seat}later")
		// A duration has the time that it had left, counted from the restore.
		left, err := c.dial().Do(devtest.Context(t), "PTTL", "timed")
		if must(t, err); left.(int64) > time.Hour.Milliseconds() || left.(int64) < time.Until(ends).Milliseconds() {
			t.Errorf("a duration of an hour has %d ms left", left)
		}
		// The time left would depend on the node's time of day, which may be a little off just after a start.
		at, err := c.dial().Do(devtest.Context(t), "PEXPIRETIME", "hold")
		if must(t, err); at.(int64) != ends.UnixMilli() {
			t.Errorf("the hold ends at %d, want %d", at, ends.UnixMilli())
		}
		const clockError = wallclock.MaxError + time.Millisecond
		most := (time.Until(ends) + clockError).Milliseconds()
		ttl, err := c.dial().Do(devtest.Context(t), "PTTL", "hold")
		if must(t, err); ttl.(int64) > most || ttl.(int64) < (time.Until(ends)-clockError).Milliseconds() {
			t.Errorf("the hold has %d ms left, want %v", ttl, time.Until(ends))
		}
	}
	if c.get("lapsed").Version != 0 {
		t.Error("a hold that has ended is back")
	}
}

func TestClientsNeverSeeAPartOfABackup(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 3})
	other, cl := old.backup(), old.dial()
	const rows = 100
	value := strings.Repeat("x", 1000)
	for r := range rows {
		must(t, setRow(devtest.Context(t), cl, r, value))
	}
	dir := old.backup()
	old.fails("backup "+dir, "not empty")

	// A disk with no room stops the restore, as an interruption would.
	reserve := "1EiB"
	c := launch(t, devcluster.Config{Nodes: 3, Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error {
		cmd.Args = append(cmd.Args, "--disk-reserve", reserve)
		return nil
	}})
	damaged := t.TempDir()
	must(t, os.CopyFS(damaged, os.DirFS(dir)))
	files, _ := filepath.Glob(filepath.Join(damaged, "*.keys"))
	must(t, os.Truncate(files[len(files)-1], 1000))
	c.fails("restore "+damaged, "the backup is damaged")
	c.fails("status", "not in a cluster yet")

	c.fails("restore "+dir, "out of memory or disk space")
	wantClosed := func() {
		c.fails("status", "closed to clients")
		c.fails("backup "+t.TempDir(), "being restored")
		c.fails("open", "not been loaded in full")
		c.fails("restore "+other, "another backup")
		for _, addr := range c.Addrs() {
			for _, command := range []string{"GET {row0}:0", "SET {row0}:0 mine", "MGET {row0}:0"} {
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				if reply, err := c.dial().DoAt(ctx, addr, strings.Fields(command)...); err == nil {
					t.Errorf("%s was answered %v during a restore", command, reply)
				}
				cancel()
			}
		}
	}
	wantClosed()
	devcluster.Kill(c.Nodes()...)
	reserve = "0"
	must(t, devcluster.StartAll(devtest.Context(t), c.Nodes()...))
	wantClosed()

	operator, err := admin.NewClient(c.Addrs(), auth.Client{})
	must(t, err)
	defer operator.Close()
	late, err := operator.Transfer(devtest.Context(t))
	must(t, err)
	c.succeeds("restore "+dir, "Restored.")
	c.fails("status", "tutti open")
	c.succeeds("open", "Every ensemble is serving")
	if err := late.Import(devtest.Context(t), 0, table.Entry{Version: 1}.Append(nil)); !rpc.Refused(err) {
		t.Errorf("a batch that arrived after the restore was not refused: %v", err)
	}
	c.succeeds("status", "20,000 in")
	if got := c.get(row(rows - 1)[0]); string(got.Value) != value {
		t.Errorf("%s is %.10q", got.Key, got.Value)
	}
}

// The operator cannot tell this from a restore whose last reply was lost, and is told to run that again.
func TestARestoreThatIsRunAgainDoesNotAdviseWipingItsCluster(t *testing.T) {
	dir := start(t, devcluster.Config{Nodes: 1, Ensembles: 1}).backup()
	c := launch(t, devcluster.Config{Nodes: 1})
	c.succeeds("restore "+dir, "Restored.")
	c.succeeds("open", "")
	sold := c.sell("seat")
	_, err := c.Admin(devtest.Context(t), "restore", dir)
	if said := fmt.Sprint(err); !strings.Contains(said, "it had finished") || strings.Contains(said, "empty") {
		t.Errorf("the second run says: %s", said)
	}
	c.wantSold("seat", sold)
}

// All the nodes, old and new, agree on the time. Only the machine that runs the commands is an hour ahead of them.
func TestTheOperatorsClockDoesNotKeepABackupFromBeingRestored(t *testing.T) {
	cfg := devcluster.Config{Nodes: 1, Ensembles: 1, Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error {
		behind := new(fault.Switch)
		behind.Change(func(s *fault.State) { s.WallOffset = -time.Hour })
		return behind.Attach(cmd)
	}}
	dir := start(t, cfg).backup()
	_, err := launch(t, cfg).Admin(devtest.Context(t), "restore", dir)
	must(t, err)
}

// 47501fc stamped a backup by the operator's clock, as this does. So does a backup of a fleet that does not know the time.
func TestABackupThatWasStampedByAClockThatIsAheadIsRestored(t *testing.T) {
	cfg := devcluster.Config{Nodes: 1, Ensembles: 1}
	operator, err := admin.NewClient(start(t, cfg).Addrs(), auth.Client{})
	must(t, err)
	defer operator.Close()
	from, err := operator.Transfer(devtest.Context(t))
	must(t, err)
	dir, ahead := filepath.Join(t.TempDir(), "backup"), func() time.Time { return time.Now().Add(time.Hour) }
	m := &backup.Manifest{Cluster: from.Cluster.String(), Ensembles: from.Ensembles, Peers: from.Peers}
	must(t, backup.Save(devtest.Context(t), dir, m, ahead, from.Cut, func(int) {}))
	_, err = launch(t, cfg).Admin(devtest.Context(t), "restore", dir)
	must(t, err)
}

// To another cluster, the last step of a restore would be a repeat of one that has succeeded.
func TestACommandStaysWithTheClusterThatItBeganWith(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	other := devtest.Start(t, devcluster.Config{Nodes: 1})
	// The operator's one address passes from the first cluster to the other.
	var behind atomic.Pointer[devcluster.Cluster]
	behind.Store(c.Cluster)
	door := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		at, _ := address.Parse(behind.Load().Addrs()[0])
		r.SetURL(&url.URL{Scheme: "http", Host: at.HTTP()})
	}})
	defer door.Close()
	addr := fmt.Sprint("127.0.0.1:1/2/", door.Listener.Addr().(*net.TCPAddr).Port)
	var operators []*admin.Client
	for _, begin := range []func(context.Context, *admin.Client) error{
		func(ctx context.Context, o *admin.Client) error { _, err := o.Transfer(ctx); return err },
		func(ctx context.Context, o *admin.Client) error { _, err := o.Status(ctx, false); return err },
		func(ctx context.Context, o *admin.Client) error { _, err := o.Plan(ctx); return err },
	} {
		operator, err := admin.NewClient([]string{addr}, auth.Client{})
		must(t, err)
		defer operator.Close()
		c.eventually(func() error { return begin(devtest.Context(t), operator) })
		operators = append(operators, operator)
	}
	// So does the node's own address, which some commands have learned.
	behind.Store(other)
	devcluster.Kill(c.Nodes()...)
	own, _ := address.Parse(c.Node("n0").Addr)
	taken, err := net.Listen("tcp", own.HTTP())
	must(t, err)
	defer taken.Close()
	go http.Serve(taken, door.Config.Handler)
	for i, operator := range operators {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if _, err := operator.Do(ctx, admin.Command{Verb: admin.FinishRestore, Backup: 1}); err == nil {
			t.Errorf("command %d was finished by another cluster", i)
		}
		cancel()
	}
}

func TestARehearsalIgnoresTheCredentialsOfTheOperatorsShell(t *testing.T) {
	dir := cluster{devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1}), t}.backup()
	t.Setenv("TUTTI_CA", "the/real/ca.crt")
	t.Setenv("TUTTI_ADVERTISE", "127.0.0.1:1")
	t.Setenv("TUTTI_PASSWORD_FILE", "the/real/admin.password")
	devtest.Start(t, devcluster.Config{Nodes: 1, Backup: dir})
}

// Growth is refused only after the limit has been passed. The old cluster passes it with one large write, and the new
// one is fed slowly, so that it stops sooner.
func TestTheBackupOfAFullClusterFitsNodesWithTheSameLimit(t *testing.T) {
	cfg := devcluster.Config{Nodes: 1, Ensembles: 16, ServeArgs: []string{"--memory-limit", "16MiB"}}
	c := start(t, cfg)
	cl, keys, value := c.dial(), 0, strings.Repeat("x", 256<<10)
	c.eventually(func() error {
		var err error
		for ; err == nil && keys < 1000; keys++ {
			_, err = cl.Do(devtest.Context(t), "SET", fmt.Sprint(keys), value)
		}
		return wantFull(err)
	})
	large := []string{"MSET"}
	for i := range 12 {
		large = append(large, fmt.Sprint("{large}", i), value)
	}
	for {
		if _, err := cl.Do(devtest.Context(t), large...); err == nil {
			break
		} else if keys--; keys < 0 {
			t.Fatal(err)
		}
		c.eventually(func() error { _, err := cl.Do(devtest.Context(t), "DEL", fmt.Sprint(keys)); return err })
		time.Sleep(300 * time.Millisecond)
	}
	dir, restored := c.backup(), launch(t, cfg)
	must(t, restored.loadSlowly(dir))
}

// loadSlowly begins a restore, and sends its batches one by one, each after the node has had time to see how full it is.
func (c cluster) loadSlowly(dir string) error {
	ctx := devtest.Context(c.t)
	b, err := backup.OpenAt(ctx, dir, time.Time{})
	must(c.t, err)
	defer b.Close()
	operator, err := admin.NewClient(c.Addrs(), auth.Client{})
	must(c.t, err)
	defer operator.Close()
	at, _ := address.Parse(c.Addrs()[0])
	transfer, err := operate.Operator{Client: operator, Out: io.Discard}.BeginRestore(ctx, b, admin.InitRequest{Addrs: []address.Address{at}, Nodes: 1})
	must(c.t, err)
	var turn sync.Mutex
	return b.Load(ctx, transfer.Ensembles, func(ctx context.Context, ensemble int, entries []byte) error {
		turn.Lock()
		defer turn.Unlock()
		wait.For(ctx, 150*time.Millisecond)
		return transfer.Import(ctx, ensemble, entries)
	}, func(int) {})
}
