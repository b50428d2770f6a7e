package fleet

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/fault"
)

// unmount starts nodes that are not running on empty directories, and returns a function that
// starts them on their disks again.
func (f *fleet) unmount(nodes ...*node) (mount func()) {
	for _, n := range nodes {
		f.must(os.Rename(n.Data, n.Data+".volume"))
	}
	f.startAll(nodes...)
	return func() {
		devcluster.Kill(nodes...)
		for _, n := range nodes {
			f.must(n.Wipe())
			f.must(os.Rename(n.Data+".volume", n.Data))
			_ = n.Start(f.ctx()) // one that has been removed exits
		}
	}
}

// followAdvice does just what status or a node's last words say, as soon as they say it.
func (f *fleet) followAdvice(returned []*node) {
	for len(returned) > 0 {
		var next *node
		f.until(func() error {
			advice := f.status().Returned
			if advice != nil && advice.Next != "" {
				next = f.Node(advice.Next)
				return nil
			}
			for _, next = range returned {
				if !next.Running() && strings.Contains(next.LogTail(5), "move the directory aside") {
					return nil
				}
			}
			return fmt.Errorf("nothing says what to do with %v: %+v", returned, advice)
		})
		if !slices.Contains(returned, next) {
			f.t.Fatalf("status names %s, which is not among %v", next, returned)
		}
		f.t.Logf("emptying %s; it is running: %v", next, next.Running())
		next.Kill()
		f.must(next.Wipe())
		f.startAll(next)
		returned = except(returned, next)
	}
	f.awaitMembers(f.Nodes()...)
}

// Three nodes hold the only copies of a write, and start before their volumes are mounted.
func TestNodesLostByMistakeComeBackByFollowingStatus(t *testing.T) {
	f := start(t, 5, 16)
	f.play(func() {
		late, others := f.Nodes()[:3], f.Nodes()[3:]
		devcluster.Kill(others...)
		version := f.write("seat", "sold")
		f.cutPower()
		f.startAll(others...)
		mount := f.unmount(late...)
		outage := f.awaitOutage(admin.DataLost, late...)
		if !strings.Contains(outage.Remedy, "original data directories") {
			t.Errorf("status offers only to give data up: %s", outage.Remedy)
		}
		if !strings.Contains(outage.Remedy, "first stop all") {
			t.Errorf("status lets the nodes be taken one by one, so that peers move onto directories that are then given up: %s", outage.Remedy)
		}
		mount()
		f.followAdvice(late)
		f.expect("seat", "sold", version)
	})
}

// With a majority intact, the empty directories are admitted. Whether the original disks are still
// needed when they return, or have been removed, depends on how far their peers have moved.
func TestNodesWhoseEmptyDirectoriesHadJoinedAreToldWhatToDo(t *testing.T) {
	t.Parallel()
	for _, moved := range []string{"none", "some", "all"} {
		t.Run(moved+" moved", func(t *testing.T) {
			// Each node copies 32 ensembles at once, so slow disks take these in several rounds.
			f := start(t, 5, map[string]int{"none": 16, "some": 128, "all": 16}[moved])
			f.play(func() {
				late := f.Nodes()[:2]
				originals := f.status().Nodes
				devcluster.Kill(late...)
				if moved == "some" {
					f.afflict(late, func(_ *node, s *fault.State) { s.SyncDelay = slowSync / 4 })
				}
				if moved == "none" {
					f.cutOff(late...)
				}
				mount := f.unmount(late...)
				f.until(func() error {
					joined := slices.DeleteFunc(f.status().Nodes, func(n *admin.NodeStatus) bool {
						return slices.ContainsFunc(originals, func(o *admin.NodeStatus) bool { return o.ID == n.ID })
					})
					if len(joined) < len(late) {
						return errors.New("the empty directories have not joined")
					}
					if moved == "some" && joined[0].Peers+joined[1].Peers <= 2*32 {
						return errors.New("too few peers have moved")
					}
					return nil
				})
				if moved == "all" {
					f.awaitMembers(f.Nodes()...)
				}
				mount()
				f.cure()
				f.followAdvice(late)
			})
		})
	}
}

func TestWipingADrainedNodeLeavesItDrained(t *testing.T) {
	f := start(t, 6, 16)
	f.play(func() {
		n := f.Node("n5")
		f.tutti("drain", n.Name)
		before := f.status().Nodes[5].ID
		n.Kill()
		f.must(n.Wipe())
		f.startAll(n)
		f.until(func() error {
			nodes := f.status().Nodes
			if len(nodes) != 6 || nodes[5].ID == before {
				return errors.New("the node has not been replaced")
			}
			if nodes[5].State != "draining" {
				t.Fatalf("the node came back %s", nodes[5].State)
			}
			return nil
		})
	})
}

// The only two peers that are left of an ensemble are off when its data is given up. They then start
// once before their volumes are mounted.
func TestSurvivorsThatStartWithoutTheirVolumesAreStillAwaited(t *testing.T) {
	f := start(t, 10, 16)
	f.Load.Stop()
	f.must(f.WaitHealthy(f.ctx()))
	root := f.rootPeers()
	// The root must keep its majority. The five nodes outside it have half of all peers, so some ensemble has three there.
	var key string
	var peers []*node
	for i := 0; len(except(peers, root...)) < 3; i++ {
		if i == 1000 {
			t.Fatal("every ensemble shares most of its nodes with the root, so the placement is uneven")
		}
		key = fmt.Sprint("seat", i)
		home, err := f.Locate(f.ctx(), key)
		f.must(err)
		peers = home.Peers()
	}
	f.sold[key] = f.write(key, key)
	f.must(f.WaitHealthy(f.ctx()))
	devcluster.Kill(peers...)
	destroyed, survivors := peers[:3], peers[3:]
	f.tutti("recover", "--lost", fmt.Sprint(destroyed[0], ",", destroyed[1], ",", destroyed[2]), "--yes")
	f.tutti("recover", "--accept-data-loss", "--yes")
	mount := f.unmount(survivors...)
	f.awaitOutage(admin.DataLost, survivors...)
	mount()
	f.reopen()
	f.expect(key, key, f.sold[key])
}
