package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// The wiped node is a peer of the root, which cannot be elected until that node is known to
// be lost; and it is the seed, so its own command line leads nowhere.
func TestPowerCutWithTheSeedWiped(t *testing.T) {
	t.Parallel()
	at := spareAddrs(t)[:5]
	var args [][]string
	for i, name := range []string{"n0", "n1", "n2", "n3", "n4"} {
		args = append(args, serveArgs(name, newData(t), at[i], "--join", at[0]))
	}
	var kills []func()
	for _, a := range args {
		kills = append(kills, background(t, a...))
	}
	must(t, tutti(t, append(initArgs(at...), "--peers", "5")...))
	before := waitForNodes(t, 5, at...)
	sellSeats(t, at...)

	for _, kill := range kills {
		kill()
	}
	must(t, os.RemoveAll(args[0][4]))
	for _, a := range args {
		background(t, a...)
	}
	after := waitForNodes(t, 5, at[0])
	if n := after.Nodes[0]; after.Cluster != before.Cluster || n.ID == before.Nodes[0].ID || n.Peers != 8 {
		t.Errorf("n0 is now %+v, in cluster %s", n, after.Cluster)
	}
	wantSeatsSold(t, at[0])
}

func TestANameBelongsToItsOwnerWhileThatLives(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 3})
	sellSeats(t, c.Addrs()...)
	owner, seed, elsewhere := c.Node("n2"), c.Node("n0").Addr, spareAddrs(t)[0]
	wantRefusal(t, "belongs to a live node", serveArgs(owner.Name, newData(t), elsewhere, "--join", seed)...)
	wantError(t, tutti(t, "recover", "--lost", owner.Name, "--addr", named(t, seed)), "is running")

	owner.Kill()
	wantRefusal(t, "is the address of node n2", serveArgs("n9", newData(t), owner.Addr, "--join", seed)...)
	background(t, serveArgs(owner.Name, newData(t), elsewhere, "--join", seed)...)
	if n := waitForNodes(t, 3, elsewhere).Nodes[2]; n.Addr.String() != elsewhere || n.Peers == 0 {
		t.Errorf("n2 is now %+v", n)
	}
	wantSeatsSold(t, elsewhere)
	wantRefusal(t, "has been removed", owner.Argv()[1:]...)
}

func TestJoiningWaitsForTheSeedAndTakesOtherPorts(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 1})
	seed, at := c.Node("n0"), spareAddrs(t)
	port := func(i int) string { return strings.TrimPrefix(at[i], "127.0.0.1:") }
	seed.Kill()
	args := serveArgs("n1", newData(t), at[0], "--join", seed.Addr, "--peer-port", port(1), "--http-port", port(2))
	kill := background(t, args...)
	must(t, seed.Start(devtest.Context(t)))
	waitForNodes(t, 2, at[0]+"/"+port(1)+"/"+port(2))

	kill()
	background(t, append(args, "--zone", "east")...)
	eventually(t, func() error {
		if s, err := statusAt(t, seed.Addr); err != nil || s.Nodes[1].Zone == "east" {
			return err
		}
		return os.ErrNotExist
	})
}

// It is nobody's neighbour, so it is never recorded as down.
func TestADeadNodeThatHoldsNothingIsReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 3})
	added, err := c.Add(devtest.Context(t), 1)
	must(t, err)
	waitForNodes(t, 4, c.Addrs()...)
	added[0].Kill()
	elsewhere := spareAddrs(t)[0]
	background(t, serveArgs(added[0].Name, newData(t), elsewhere, "--join", c.Node("n0").Addr)...)
	if n := waitForNodes(t, 4, elsewhere).Nodes[3]; n.Addr.String() != elsewhere {
		t.Errorf("n3 is now %+v", n)
	}
}

// The root cannot record the dead node as down, since it is waiting for that very node. It may have the only copy of a sale, so an operator decides.
func TestADeadNodeIsReplacedElsewhereWhileTheRootWaitsForIt(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{})
	sellSeats(t, c.Addrs()...)
	// Without a runtime directory, a restart looks like a reboot.
	restarted := c.Nodes()[2:4]
	devcluster.Kill(c.Nodes()[2:]...)
	must(t, devcluster.StartAll(devtest.Context(t), restarted...))
	elsewhere := spareAddrs(t)[0]
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	backgroundTo(t, log, serveArgs("n4", newData(t), elsewhere, "--join", c.Node("n0").Addr)...)
	eventually(t, func() error {
		if said, _ := os.ReadFile(log.Name()); !strings.Contains(string(said), "see tutti recover --lost n4") {
			return fmt.Errorf("the newcomer has not been told to wait: %s", said)
		}
		return nil
	})
	seed := named(t, c.Node("n0").Addr)
	wantError(t, tutti(t, "recover", "--lost", "n4", "--addr", seed), "again with --yes")
	must(t, tutti(t, "recover", "--lost", "n4", "--yes", "--addr", seed))
	waitForNodes(t, 5, elsewhere)
	wantSeatsSold(t, elsewhere)
}
