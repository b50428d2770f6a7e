package operate_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
)

func TestMain(m *testing.M) { devtest.Main(m) }

var must = devtest.Must

// cluster is real processes, driven through the command line.
type cluster struct {
	*devcluster.Cluster
	t *testing.T
}

func start(t *testing.T, cfg devcluster.Config) cluster {
	t.Parallel()
	return cluster{devtest.Start(t, cfg), t}
}

// succeeds runs a command line, which must print the phrase.
func (c cluster) succeeds(line, phrase string) {
	c.t.Helper()
	if out, err := c.Admin(devtest.Context(c.t), strings.Fields(line)...); err != nil || !strings.Contains(out, phrase) {
		c.t.Fatalf("tutti %s: want %q, got %v:\n%s", line, phrase, err, out)
	}
}

// fails runs a command line until it fails with the phrase.
func (c cluster) fails(line, phrase string) {
	c.t.Helper()
	c.eventually(func() error {
		if out, err := c.Admin(devtest.Context(c.t), strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), phrase) {
			return fmt.Errorf("tutti %s: want a failure with %q, got %v:\n%s", line, phrase, err, out)
		}
		return nil
	})
}

func (c cluster) eventually(try func() error) {
	c.t.Helper()
	must(c.t, devcluster.Until(devtest.Context(c.t), 50*time.Millisecond, try))
}

// grow adds a node, and waits until it answers as a member. The root records it a moment before that.
func (c cluster) grow() []*devcluster.Node {
	c.t.Helper()
	added, err := c.Add(devtest.Context(c.t), 1)
	must(c.t, err)
	c.eventually(func() error {
		out, err := c.Admin(devtest.Context(c.t), "status")
		if want := fmt.Sprintf("%d of %[1]d up", len(c.Nodes())); err == nil && !strings.Contains(out, want) {
			return fmt.Errorf("the new node does not answer yet:\n%s", out)
		}
		return err
	})
	return added
}

// load waits for health, and returns the peers and the leaders of each node.
func (c cluster) load() (peers, leads []int) {
	c.t.Helper()
	out, err := c.Admin(devtest.Context(c.t), "status", "--json", "--healthy", "--wait", devtest.Patience.String())
	must(c.t, err)
	var s admin.Status
	must(c.t, json.Unmarshal([]byte(out), &s))
	for _, n := range s.Nodes {
		peers, leads = append(peers, n.Peers), append(leads, n.Leads)
	}
	return peers, leads
}

func (c cluster) wantPeers(want ...int) {
	c.t.Helper()
	c.eventually(func() error {
		if peers, _ := c.load(); !slices.Equal(peers, want) {
			return fmt.Errorf("the nodes have %v peers, want %v", peers, want)
		}
		return nil
	})
}

func (c cluster) dial() *client.Client {
	cl, err := client.Dial(devtest.Context(c.t), client.Options{Addrs: c.Address()})
	must(c.t, err)
	c.t.Cleanup(func() { cl.Close() })
	return cl
}

func (c cluster) sell(seat string) client.Version {
	c.t.Helper()
	version, err := c.dial().CompareAndSet(devtest.Context(c.t), 0, client.Item{Key: seat, Value: []byte("sold")})
	must(c.t, err)
	return version
}

func (c cluster) wantSold(seat string, version client.Version) {
	c.t.Helper()
	if item, err := c.dial().Get(devtest.Context(c.t), seat); err != nil || item.Version != version {
		c.t.Fatalf("%s has version %d, want %d: %v", seat, item.Version, version, err)
	}
}

func TestGrowAndShrink(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 3})
	sold := c.sell("seat")
	c.fails("drain n0", "join another node first")
	c.fails("remove n9", "no such node")
	c.grow()
	c.wantPeers(32, 32, 32, 0)

	c.succeeds("rebalance --dry-run", "0 -> 24")
	c.succeeds("status --healthy", "to use them: tutti rebalance")
	c.succeeds("rebalance --max-moves 1", "Started")
	c.succeeds("rebalance --cancel --wait", "Done")
	c.succeeds("rebalance --wait", "")
	if peers, leads := c.load(); slices.Max(peers) != 24 || slices.Max(leads) != 8 {
		t.Fatalf("peers %v and leaders %v after a rebalance", peers, leads)
	}
	c.succeeds("rebalance", "already even")
	c.succeeds("prefer n1 --leaders 20", "n1 leads 20 ensembles")

	c.succeeds("drain n0", "n0 is drained")
	c.wantPeers(0, 32, 32, 32)
	c.succeeds("drain --undo n0", "n0 is active")
	c.succeeds("remove n1", "n1 is removed")
	c.wantPeers(32, 32, 32)
	c.wantSold("seat", sold)
}

func TestSeveralNodesAreRemovedTogether(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Peers: 3})
	sold := c.sell("seat")
	c.fails("remove n2 n9", "no such node")
	c.succeeds("remove n0 n4", "n4 is removed")
	c.wantPeers(32, 32, 32)
	c.wantSold("seat", sold)
}

func TestHealAfterReplacesADeadNodesPeers(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 6})
	c.succeeds("set --heal-after 1s", "after 1s")
	c.Node("n0").Kill()
	c.wantPeers(0, 32, 32, 32, 32, 32)
}

func TestStatusWorksThroughAFrozenMajority(t *testing.T) {
	c := start(t, devcluster.Config{})
	all := "status --addr " + strings.Join(c.Addrs(), ",")
	for _, n := range c.Nodes()[:3] {
		n.Freeze()
	}
	c.fails(all, "waiting for n0, n1, n2: no majority")
	for _, n := range c.Nodes() {
		n.Thaw()
	}
	c.load()
}

func TestPowerCutWithOneMachineGone(t *testing.T) {
	c := start(t, devcluster.Config{})
	sold := c.sell("seat")
	devcluster.Kill(c.Nodes()...)
	must(t, devcluster.StartAll(devtest.Context(t), c.Nodes()[1:]...))
	c.fails("status", "tutti recover --lost n0")
	for _, path := range []string{"/v1/views", "/readyz"} {
		if code, _, err := c.Node("n1").Get(t.Context(), path); code != http.StatusServiceUnavailable {
			t.Errorf("%s is %d without a root: %v", path, code, err)
		}
	}
	c.fails("recover --accept-data-loss --yes", "nothing to give up")
	c.fails("recover --lost n0", "again with --yes")
	c.succeeds("recover --lost n0 --yes", "n0 is lost")
	c.wantSold("seat", sold)
	c.succeeds("recover --lost n0", "n0 is lost")
}

func TestGivingUpDataTakesAnExplicitCommand(t *testing.T) {
	c := start(t, devcluster.Config{})
	c.sell("seat")
	c.load()
	devcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes()[:3] {
		must(t, n.Wipe())
	}
	must(t, devcluster.StartAll(devtest.Context(t), c.Nodes()...))
	c.fails("status", "the disks of n0, n1, n2 are lost")
	c.fails("recover --accept-data-loss", "Slots: 0-16383")
	c.fails("status", "0 of 32 serving")

	c.succeeds("recover --accept-data-loss --yes", "Restarted 32 ensembles")
	c.succeeds("open", "open to clients")
	c.wantPeers(32, 32, 32, 32, 32)
	next := c.sell("{seat}2")
	if next < 1<<50 {
		t.Errorf("version %d may have been handed out before", next)
	}
	c.wantSold("seat", c.startOf(next))
}

func wantFull(err error) error {
	if err == nil || !strings.Contains(err.Error(), "OOM") {
		return errors.Join(errors.New("growth is not refused"), err)
	}
	return nil
}

func TestMemoryLimitRefusesGrowthButNotReadsOrDeletes(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, ServeArgs: []string{"--memory-limit", "1MiB"}})
	cl, keys := c.dial(), 0
	value := strings.Repeat("x", 100<<10)
	var written []string
	c.eventually(func() error {
		keys++
		_, err := cl.Do(t.Context(), "SET", fmt.Sprint(keys), value)
		if err == nil {
			written = append(written, fmt.Sprint(keys))
		} else {
			t.Logf("SET %d: %v", keys, err)
		}
		return wantFull(err)
	})
	c.succeeds("status", "refusing growth")
	if len(written) == 0 {
		t.Error("no write was acknowledged")
	}
	for _, key := range written {
		if item, err := cl.Get(devtest.Context(t), key); string(item.Value) != value {
			t.Errorf("the read of %s gave %d bytes: %v", key, len(item.Value), err)
		}
	}
	for key := range keys {
		_, err := cl.Do(devtest.Context(t), "DEL", fmt.Sprint(key))
		must(t, err)
	}
	c.eventually(func() error { _, err := cl.Do(t.Context(), "SET", "seat", "sold"); return err })
}

func TestDiskReserveRefusesGrowthButNotReadsOrDeletes(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3})
	sold := c.sell("seat")
	c.Stop()
	c.Cluster = devtest.Start(t, devcluster.Config{Dir: c.Dir(), ServeArgs: []string{"--disk-reserve", "1EiB"}})
	_, err := c.dial().Do(devtest.Context(t), "SET", "another", "sold")
	must(t, wantFull(err))
	c.wantSold("seat", sold)
	must(t, c.dial().CompareAndDelete(devtest.Context(t), client.Item{Key: "seat", Version: sold}))
}

func TestAlertsUseMetricsThatExist(t *testing.T) {
	credentials := t.TempDir()
	must(t, auth.Generate(credentials, []string{"127.0.0.1"}, time.Hour))
	c := start(t, devcluster.Config{Nodes: 1, Credentials: credentials})
	ca, password := auth.ClientFiles(credentials, auth.Read)
	_, err := c.Admin(t.Context(), "feed", "add", "seats", "--prefix", "hall:", "--max-memory", "1MB")
	must(t, err)
	_, err = c.Admin(t.Context(), "user", "add", "shop", "--role", "write", "--max-writes", "1")
	must(t, err)
	reader := client.Options{Addrs: c.Address()}
	reader.TLS, err = auth.ClientTLS(ca)
	must(t, err)
	reader.Password, err = auth.ReadPassword(password)
	must(t, err)
	cl, err := client.Dial(devtest.Context(t), reader)
	must(t, err)
	defer cl.Close()
	must(t, cl.Group("seats", "finance").Create(t.Context(), client.Newest))
	_, metrics, err := c.Node("n0").Get(t.Context(), "/metrics")
	must(t, err)
	follower := c.follow(t.TempDir(), "--ca", ca, "--password-file", password)
	follower.awaitCut()
	metrics = append(metrics, follower.metrics()...)
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	must(t, err)
	promised := "tutti_gossip_sent_bytes_total tutti_elections_total "
	for _, name := range regexp.MustCompile(`tutti_\w+`).FindAllString(promised+string(rules), -1) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).Match(metrics) {
			t.Errorf("there is no metric %s", name)
		}
	}
}

// Drained nodes hold nothing, but their clocks count.
func TestStatusFailsWhileHoldsAreRefusedForWantOfTheTime(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 4})
	c.succeeds("drain n1", "Keep it running")
	c.succeeds("drain n2", "n2 is drained")
	devcluster.Kill(c.Nodes()...)
	must(t, c.Node("n0").Start(devtest.Context(t)))
	c.fails("status", "Start n1, n2. If a machine is no longer wanted: tutti remove NODE")
	c.succeeds("remove n1", "n1 is removed")
	c.succeeds("remove n2", "n2 is removed")
	c.load()
	_, err := c.dial().Do(devtest.Context(t), "SET", "seat", "held", "PX", "600000")
	must(t, err)
}

func TestARebalanceGoesOnWhenANodeThatPausedIsBack(t *testing.T) {
	if peers := pauseARebalance(t, func(cluster) {}); slices.Max(peers) != 192 {
		t.Errorf("the nodes have %v peers after a rebalance", peers)
	}
}

func TestARebalanceThatIsCancelledDuringAPauseStaysCancelled(t *testing.T) {
	if peers := pauseARebalance(t, func(c cluster) { c.succeeds("rebalance --cancel", "Cancelled") }); peers[3] == 192 {
		t.Errorf("the nodes have %v peers after a cancelled rebalance", peers)
	}
}

// pauseARebalance follows one onto a new node, which pauses until its moves are called off and
// meanwhile has run. It returns the nodes' peers at the end.
func pauseARebalance(t *testing.T, meanwhile func(cluster)) []int {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 256})
	added := c.grow()
	c.wantPeers(256, 256, 256, 0)
	operator, err := admin.NewClient(c.Addrs()[:3], auth.Client{})
	must(t, err)
	defer operator.Close()
	awaitPlan := func(onCourse bool) {
		c.eventually(func() error {
			if plan, err := operator.Plan(devtest.Context(t)); err != nil || (plan.Load("n3").PlannedPeers == 192) != onCourse {
				return errors.Join(fmt.Errorf("the plan is %+v", plan), err)
			}
			return nil
		})
	}
	ctx, ended := devtest.Context(t), make(chan error, 1)
	go func() {
		_, err := c.Admin(ctx, "rebalance", "--wait", "--max-moves", "2")
		ended <- err
	}()
	awaitPlan(true)
	added[0].Freeze()
	awaitPlan(false)
	meanwhile(c)
	added[0].Thaw()
	must(t, <-ended)
	peers, _ := c.load()
	return peers
}

func TestARebalanceFailsIfNoDataGetsThroughToTheNewNode(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 16, Attach: func(_ *devcluster.Node, cmd *exec.Cmd) error {
		link := new(fault.Switch)
		link.Change(func(s *fault.State) { s.To = map[string]fault.Filter{"n3": {Over: 1500}} })
		return link.Attach(cmd)
	}})
	c.succeeds("bench --reads 0 --writes 500 --duration 1s --value-bytes 2000", "")
	c.grow()
	c.wantPeers(16, 16, 16, 0)
	out, err := c.Admin(devtest.Context(t), "rebalance", "--wait")
	if err == nil || !strings.Contains(fmt.Sprint(out, err), "no data gets through to n3") {
		t.Errorf("the command ends with %v, and says:\n%s", err, out)
	}
	// The root now avoids n3, so the next plan is empty.
	if out, err := c.Admin(devtest.Context(t), "rebalance", "--wait"); err == nil {
		t.Errorf("run again, it succeeds, and says:\n%s", out)
	}
}

// The command is held up between its plan and its first look at the moves, so that it never sees the node down.
func TestARebalanceFailsIfTheNewNodeIsDeclaredLostMeanwhile(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Peers: 3, Ensembles: 16})
	operator, err := admin.NewClient(c.Addrs(), auth.Client{})
	must(t, err)
	defer operator.Close()
	added := c.grow()
	out := &interrupter{meanwhile: func() {
		devcluster.Kill(added...)
		c.eventually(func() error {
			_, err := c.Admin(devtest.Context(t), "recover", "--lost", "n3", "--yes")
			return err
		})
		c.eventually(func() error {
			if plan, err := operator.Plan(devtest.Context(t)); err != nil || plan.Load("n3") != nil && plan.Load("n3").State != "lost" {
				return errors.Join(fmt.Errorf("the plan is %+v", plan), err)
			}
			return nil
		})
	}}
	err = operate.Operator{Client: operator, Out: out}.Rebalance(devtest.Context(t), 1, false, true)
	if !strings.Contains(fmt.Sprint(err), "n3 was declared lost") {
		t.Errorf("the command ends with %v, and says:\n%s", err, out.said)
	}
}

// interrupter takes a command's output, and calls meanwhile at the first of it.
type interrupter struct {
	meanwhile func()
	said      []byte
}

func (i *interrupter) Write(b []byte) (int, error) {
	if i.said == nil {
		i.meanwhile()
	}
	i.said = append(i.said, b...)
	return len(b), nil
}
