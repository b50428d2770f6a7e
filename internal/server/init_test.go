package server

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func initArgs(addrs ...string) []string {
	return []string{"init", "--ensembles", "8", "--peers", "3", "--addr", strings.Join(addrs, ",")}
}

func TestInitFindsNodesThroughJoinListsInBothDirections(t *testing.T) {
	t.Parallel()
	at := spareAddrs(t)
	background(t, serveArgs("seed", newData(t), at[0])...)
	background(t, serveArgs("named", newData(t), at[1], "--join", at[0]+","+at[9])...)
	background(t, serveArgs("waiter", newData(t), at[2], "--join", at[0])...)

	var conn net.Conn
	eventually(t, func() (err error) { conn, err = net.Dial("tcp", at[0]); return err })
	defer conn.Close()
	fmt.Fprint(conn, "SET seat sold\r\n")
	if reply, err := bufio.NewReader(conn).ReadString('\n'); !strings.HasPrefix(reply, "-TRYAGAIN this node is loading") {
		t.Errorf("a waiting node answered %q, %v", reply, err)
	}

	must(t, tutti(t, append(initArgs(at[1]), "--expect", "3")...))
	if s := waitForNodes(t, 3, at[2]); s.Nodes[2].Peers != 8 {
		t.Errorf("%+v is not a founder", s.Nodes[2])
	}
	wantError(t, tutti(t, initArgs(at[0])...), "already initialised")

	// Nor may a new node found a second cluster beside the one in its --addr.
	background(t, serveArgs("late", newData(t), at[3])...)
	wantError(t, tutti(t, initArgs(at[3], at[0])...), "already initialised")
}

func TestOneOfRivalInitsWins(t *testing.T) {
	t.Parallel()
	c := devtest.Launch(t, devcluster.Config{})
	var rivals sync.WaitGroup
	errs := make([]error, 5)
	for i, addr := range c.Addrs() {
		rivals.Go(func() { errs[i] = tutti(t, initArgs(addr)...) })
	}
	rivals.Wait()
	won := 0
	for _, err := range errs {
		if err == nil {
			won++
		}
	}
	if won != 1 {
		t.Fatalf("%d inits succeeded: %v", won, errors.Join(errs...))
	}
	waitForNodes(t, 5, c.Addrs()...)
}

// stallInit launches three nodes, and starts an init through n0 that has one more founder, played
// by the test. It returns when n0 has been granted the claims of the real nodes. The last claim
// is granted when finish is called.
func stallInit(t *testing.T) (c *devcluster.Cluster, finish func()) {
	c = devtest.Launch(t, devcluster.Config{Nodes: 3, ServeArgs: []string{"--log-level=debug"}})
	granted, finish := context.WithCancel(t.Context())
	at := playFounder(t, func() { <-granted.Done() })

	background(t, initArgs(append(c.Addrs(), at.String())...)...)
	for _, n := range c.Nodes() {
		// A node saves its claim before it answers, so only n0 can tell when it is safe to kill.
		eventually(t, func() error {
			if log, _ := os.ReadFile(c.Nodes()[0].Log); !bytes.Contains(log, []byte("founder="+n.Name)) {
				return fmt.Errorf("%s has not granted the claim", n)
			}
			return nil
		})
		waitForIdentity(t, n, `"claim"`)
	}
	return c, finish
}

func waitForIdentity(t *testing.T, n *devcluster.Node, field string) {
	t.Helper()
	eventually(t, func() error {
		if text, _ := os.ReadFile(filepath.Join(n.Data, identityFile)); !bytes.Contains(text, []byte(field)) {
			return fmt.Errorf("the identity of %s has no %s: %s", n, field, text)
		}
		return nil
	})
}

func TestInitThatDiesBeforeItsCommitIsAbandoned(t *testing.T) {
	t.Parallel()
	c, _ := stallInit(t)
	nodes := c.Nodes()
	devcluster.Kill(nodes...)
	must(t, devcluster.StartAll(devtest.Context(t), nodes[1:]...))
	// For all that these two know, n0 has committed.
	wantError(t, tutti(t, append(initArgs(c.Addrs()...), "--peers", "2")...), "has claimed it")

	must(t, nodes[0].Start(devtest.Context(t)))
	must(t, tutti(t, initArgs(nodes[1].Addr)...))
	waitForNodes(t, 3, c.Addrs()...)
}

func TestInitThatDiesAfterItsCommitIsFinishedByTheFounders(t *testing.T) {
	t.Parallel()
	c, finish := stallInit(t)
	nodes := c.Nodes()
	devcluster.Kill(nodes[1:]...)
	finish()
	eventually(t, func() error { _, err := statusAt(t, nodes[0].Addr); return err })
	nodes[0].Kill()

	must(t, devcluster.StartAll(devtest.Context(t), nodes...))
	wantError(t, tutti(t, initArgs(nodes[1].Addr)...), "already initialised")
	// It wants --yes only until the root has a leader, which shows that nothing has been written yet.
	var err error
	eventually(t, func() error {
		if err = tutti(t, "recover", "--lost", "slow", "--addr", named(t, nodes[0].Addr)); err != nil && strings.Contains(err.Error(), "again with --yes") {
			return err
		}
		return nil
	})
	must(t, err)
	must(t, c.WaitServing(devtest.Context(t)))
	for _, n := range nodes {
		eventually(t, func() error { _, err := n.Views(t.Context()); return err })
	}
}

// seeded is a cluster of five nodes, whose --join lists name only the first three.
type seeded struct {
	t            *testing.T
	addrs, seeds []string
	kills        [5]func()
}

func startSeeded(t *testing.T) *seeded {
	at := spareAddrs(t)
	c := &seeded{t: t, addrs: at[:5], seeds: at[:3]}
	c.startEmpty(0, 1, 2, 3, 4)
	must(t, tutti(t, append(initArgs(c.addrs...), "--peers", "5")...))
	waitForNodes(t, 5, c.addrs...)
	return c
}

func (c *seeded) startEmpty(nodes ...int) {
	for _, i := range nodes {
		c.kills[i] = background(c.t, serveArgs(fmt.Sprint("n", i), newData(c.t), c.addrs[i], "--join", strings.Join(c.seeds, ","))...)
	}
}

func (c *seeded) kill(nodes ...int) {
	for _, i := range nodes {
		c.kills[i]()
	}
}

// The seeds start without their volumes, and the other two nodes are too few to admit them.
func TestInitRefusesNodesThatAClusterIsLookingFor(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"restore", "init"} {
		t.Run("and then "+ending, func(t *testing.T) {
			t.Parallel()
			c, backup := startSeeded(t), filepath.Join(t.TempDir(), "backup")
			sellSeats(t, c.addrs...)
			must(t, tutti(t, "backup", backup, "--addr", named(t, c.addrs[0])))
			c.kill(0, 1, 2)
			c.startEmpty(0, 1, 2)
			for _, seed := range c.seeds {
				eventually(t, func() error {
					_, err := statusAt(t, seed)
					_, advised, _ := strings.Cut(fmt.Sprint(err), "tutti status --addr ")
					if advised != c.addrs[3] && advised != c.addrs[4] {
						return fmt.Errorf("status does not say where the cluster is: %v", err)
					}
					return nil
				})
			}
			wantError(t, tutti(t, initArgs(c.seeds...)...), "already initialised")

			// For all that the seeds know, the others are only out of reach.
			c.kill(3, 4)
			wantError(t, tutti(t, initArgs(c.seeds...)...), "does not answer now")

			if ending == "restore" {
				must(t, tutti(t, "restore", backup, "--peers", "3", "--addr", strings.Join(c.seeds, ",")))
				must(t, tutti(t, "open", "--addr", named(t, c.seeds[0])))
				wantSeatsSold(t, c.seeds...)
				return
			}
			awaitEmpty := func(addrs []string) {
				for _, at := range addrs {
					eventually(t, func() error {
						if _, err := statusAt(t, at); !strings.Contains(fmt.Sprint(err), "not in a cluster yet") {
							return fmt.Errorf("%s is not waiting: %v", at, err)
						}
						return nil
					})
				}
			}
			// The inviter may have started without its volume too.
			c.startEmpty(3, 4)
			awaitEmpty(c.addrs[3:])
			wantError(t, tutti(t, initArgs(c.addrs...)...), "restart the empty nodes")
			c.kill(0, 1, 2)
			c.startEmpty(0, 1, 2)
			awaitEmpty(c.seeds)
			must(t, tutti(t, initArgs(c.addrs...)...))
		})
	}
}

func TestInitRefusesEmptiedNodesThatNoMemberHasReached(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{})
	devcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes()[:3] {
		must(t, n.Wipe())
	}
	must(t, devcluster.StartAll(devtest.Context(t), c.Nodes()[:3]...))
	wantError(t, tutti(t, initArgs(c.Addrs()[:3]...)...), "has been in cluster")
}

// Their data directories are at new paths, so like new machines they remember nothing, and init cannot tell.
func TestNoClientUsesASecondClusterOnNewMachines(t *testing.T) {
	t.Parallel()
	c := startSeeded(t)
	first := named(t, c.seeds...)
	c.kill(0, 1, 2, 3, 4)
	c.startEmpty(0, 1, 2)
	must(t, tutti(t, initArgs(c.seeds...)...))
	for addr, refusal := range map[string]string{first: "wrong cluster", strings.Join(c.seeds, ","): "needs the cluster's name"} {
		_, err := client.Dial(devtest.Context(t), client.Options{Addrs: []string{addr}})
		wantError(t, err, refusal)
	}
}

func TestANodeWhoseJoinHasANameFoundsAndJoinsNoOtherCluster(t *testing.T) {
	t.Parallel()
	at, data := spareAddrs(t), newData(t)
	kill := background(t, serveArgs("n0", data, at[0])...)
	must(t, tutti(t, "init", "--ensembles", "1", "--peers", "1", "--addr", at[0]))
	own, other := waitForNodes(t, 1, at[0]).Address.String(), "00000000000000a1@"+at[0]

	background(t, serveArgs("stranger", newData(t), at[1], "--join", other)...)
	background(t, serveArgs("alone", newData(t), at[2], "--join", "00000000000000a1@"+at[9])...)
	wantError(t, tutti(t, "init", "--peers", "1", "--addr", at[2]), "so it founds no other")
	background(t, serveArgs("n1", newData(t), at[3], "--join", own)...)
	if s := waitForNodes(t, 2, at[0]); s.Nodes[1].Name != "n1" {
		t.Errorf("%s has joined", s.Nodes[1].Name)
	}
	kill()
	wantRefusal(t, "but --join names 00000000000000a1", serveArgs("n0", data, at[0], "--join", other)...)
}
