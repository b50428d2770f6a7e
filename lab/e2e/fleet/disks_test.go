package fleet

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/history"
	"github.com/brightgate/tutti/lab/workload"
)

// A, B and C acknowledge a write. Some of them forget it, and the others are cut off. What
// remains looks like a majority, and must not act as one.
func TestForgetfulPeersMakeNoMajority(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		for _, forgetful := range []int{1, 2} {
			t.Run(fmt.Sprint(forgetful, " ", disk), func(t *testing.T) {
				f := start(t, 5, 16)
				f.play(func() { f.forget(forgetful, disk == "empty") })
			})
		}
	}
}

func (f *fleet) forget(count int, empty bool) {
	const key = "seat"
	f.write(key, "free")
	home, err := f.Locate(f.ctx(), key)
	f.must(err)
	abc := home.Peers()[:3]
	witnesses, forgetful := abc[:3-count], abc[3-count:]
	snapshots := map[*node]devcluster.Snapshot{}
	for _, n := range forgetful {
		snapshots[n], err = n.Snapshot()
		f.must(err)
	}

	f.cutOff(abc...)
	version := f.write(key, "sold")
	devcluster.Kill(forgetful...)
	f.cutOff(witnesses...)
	from := f.Now()
	for _, n := range forgetful {
		if empty {
			f.must(n.Wipe())
		} else {
			f.must(n.Restore(snapshots[n]))
		}
	}
	f.startAll(forgetful...)
	f.expectRefusals(key, except(f.Nodes(), witnesses...))
	outage := history.Outage{From: from, To: f.Now(), Lease: lease}

	f.cure()
	f.expect(key, "sold", version)
	f.must(history.CheckRefusal(f.Ops(), outage).Err())
	f.awaitMembers(f.Nodes()...)
}

// expectRefusals asks each node for a key, for several times as long as an election takes.
func (f *fleet) expectRefusals(key string, nodes []*node) {
	f.t.Helper()
	for began := time.Now(); time.Since(began) < 8*lease; time.Sleep(50 * time.Millisecond) {
		for _, n := range nodes {
			conn, err := f.Connect(n.Addr)
			f.must(err)
			op := conn.Do(workload.Read(key))
			if conn.Close(); op.Answered() {
				f.t.Fatalf("%s answered: %v", n, op)
			}
		}
	}
}

// awaitOutage waits until status explains an outage by the given reason and nodes.
func (f *fleet) awaitOutage(reason admin.Reason, nodes ...*node) (found *admin.Outage) {
	f.t.Helper()
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	f.until(func() error {
		var seen []admin.Outage
		for _, found = range f.status().Unavailable {
			if found.Reason == reason && slices.Equal(found.WaitingFor, names) {
				return nil
			}
			seen = append(seen, *found)
		}
		return fmt.Errorf("status does not say %s, %v, but %+v", reason, names, seen)
	})
	return found
}

func TestPowerCutWithTheRootsLeaderGoneForGood(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 7} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			f := start(t, nodes, 16)
			f.play(func() {
				gone := f.rootPeers()[0]
				rest := except(f.Nodes(), gone)
				f.cutPower()
				f.startAll(rest...)
				f.awaitOutage(admin.Restarted, gone)
				_, err := f.Admin(f.ctx(), "status")
				f.refused(err, gone.Name, "recover --lost")
				_, err = f.Admin(f.ctx(), "recover", "--lost", rest[0].Name)
				f.refused(err, "is running")

				_, err = f.Admin(f.ctx(), "recover", "--lost", gone.Name)
				f.refused(err, "again with --yes")
				f.tutti("recover", "--lost", gone.Name, "--yes")
				f.must(f.WaitServing(f.ctx()))
				if nodes == 5 {
					// There is no spare, so the lost node is replaced only when one joins.
					added, err := f.Add(f.ctx(), 1)
					f.must(err)
					rest = append(rest, added...)
				}
				f.awaitMembers(rest...)
				_ = gone.Start(f.ctx())
				f.awaitExit(gone)
				f.refused(gone.Start(f.ctx()), "removed")
			})
		})
	}
}

func TestPowerCutWithOneDiskWipedNeedsNoOperator(t *testing.T) {
	f := start(t, 6, 16)
	f.play(func() {
		wiped := f.rootPeers()[0]
		f.cutPower()
		f.must(wiped.Wipe())
		f.startAll(f.Nodes()...)
		f.must(f.WaitServing(f.ctx()))
		f.awaitMembers(f.Nodes()...)
		f.awaitEven()
	})
}

func TestTooManyLostDisksNeedAnOperator(t *testing.T) {
	t.Parallel()
	t.Run("of one ensemble", func(t *testing.T) {
		f := start(t, 8, 16)
		f.loseTooMany(f.majorityOutsideRoot())
	})
	t.Run("of the root too", func(t *testing.T) {
		f := start(t, 5, 16)
		f.loseTooMany("sold0", f.rootPeers()[:3])
	})
}

func (f *fleet) loseTooMany(key string, wiped []*node) {
	// The survivors must have every write, or giving up the rest would rightly fail the audit.
	f.Load.Stop()
	f.must(f.Audit(f.ctx()).Err())
	before := f.sold[key]
	f.must(f.WaitHealthy(f.ctx()))
	devcluster.Kill(wiped...)
	killed := time.Now()
	for _, n := range wiped {
		f.must(n.Wipe())
	}
	f.startAll(wiped...)
	f.awaitOutage(admin.DataLost, wiped...)
	// A surviving leader may go on reading until its lease has run out.
	time.Sleep(time.Until(killed.Add(lease)))
	f.expectRefusals(key, f.Nodes())
	_, err := f.Admin(f.ctx(), "recover", "--accept-data-loss")
	f.refused(err, "slots", "--yes")
	f.awaitOutage(admin.DataLost, wiped...)

	f.tutti("recover", "--accept-data-loss", "--yes")
	f.reopen()
	f.play(func() {
		f.awaitMembers(f.Nodes()...)
		// A lost peer may have handed out any version near the survivors' last.
		if version := f.write("{"+key+"}next", "after"); version < before+1<<32 {
			f.t.Errorf("version %d is in the same generation as %d", version, before)
		}
	})
}

// majorityOutsideRoot returns a key and three of its peers, at most two of which hold the root.
func (f *fleet) majorityOutsideRoot() (string, []*node) {
	root := f.rootPeers()
	for key := range f.sold {
		home, err := f.Locate(f.ctx(), key)
		f.must(err)
		if outside := except(home.Peers(), root...); len(outside) > 0 {
			return key, append(outside, except(home.Peers(), outside...)...)[:3]
		}
	}
	f.t.Fatal("every ensemble is on the root's nodes")
	return "", nil
}

func TestADamagedDiskIsRefusedAndThenRepaired(t *testing.T) {
	f := start(t, 5, 16)
	f.play(func() {
		n := f.rootPeers()[0]
		// A restart adds to the log, so that the damage is not just a torn tail.
		f.must(n.Restart(f.ctx()))
		f.must(f.WaitHealthy(f.ctx()))
		f.must(n.Terminate(f.ctx()))
		f.must(filepath.WalkDir(n.Data, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasPrefix(filepath.Base(path), "segment-") {
				return err
			}
			data, err := os.ReadFile(path)
			if err != nil || len(data) == 0 {
				return err
			}
			data[10] ^= 0x40
			return os.WriteFile(path, data, 0o600)
		}))
		_ = n.Start(f.ctx())
		f.awaitExit(n)
		f.refused(fmt.Errorf("%s", n.LogTail(5)), "damaged", "move the directory aside")
		f.must(n.Wipe())
		f.startAll(n)
		f.awaitMembers(f.Nodes()...)
	})
}

func TestACopiedDirectoryIsRefusedAtAnotherAddress(t *testing.T) {
	f := start(t, 5, 16)
	f.play(func() {
		n := f.Nodes()[0]
		copied, err := n.Snapshot()
		f.must(err)
		ports, err := devcluster.ReservePorts()
		f.must(err)
		defer ports.Release()
		elsewhere := fmt.Sprint("127.0.0.1:", ports.First)
		_, err = f.Exec(f.ctx(), "serve", "--name", n.Name, "--data", string(copied), "--listen", elsewhere, "--join", n.Addr)
		f.refused(err, "another address", n.Addr)
		_, err = f.Exec(f.ctx(), "serve", "--name", n.Name, "--data", t.TempDir(), "--listen", elsewhere, "--join", n.Addr)
		f.refused(err, "belongs to a live node")
		f.awaitMembers(f.Nodes()...)
	})
}

func TestMostDisksThatAreKnownToBeOldStopUntilTheOperatorDecides(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"the good disks are put back", "the data is given up"} {
		t.Run(way, func(t *testing.T) {
			f := start(t, 5, 4)
			f.Load.Stop()
			abc, others := f.Nodes()[:3], f.Nodes()[3:]
			snapshot := func() (all []devcluster.Snapshot) {
				f.cutPower()
				for _, n := range abc {
					s, err := n.Snapshot()
					f.must(err)
					all = append(all, s)
				}
				return all
			}
			restore := func(all []devcluster.Snapshot) {
				f.cutPower()
				for i, n := range abc {
					f.must(n.Restore(all[i]))
				}
				f.startAll(f.Nodes()...)
			}
			old := snapshot()
			f.startAll(f.Nodes()...)
			// Evidence takes two leases to reach the neighbours' disks.
			for began := time.Now(); time.Since(began) < 8*lease; {
				f.write("other", "value")
			}
			devcluster.Kill(others...)
			version := f.write("seat", "sold")
			good := snapshot()
			restore(old)
			f.expectRefusals("seat", f.Nodes())
			if o := f.awaitOutage(admin.DataLost, abc...); !strings.Contains(o.Remedy, "recover --accept-data-loss") {
				t.Errorf("status says %+v", o)
			}
			if way == "the good disks are put back" {
				restore(good)
				f.expect("seat", "sold", version)
			} else {
				f.tutti("recover", "--accept-data-loss", "--yes")
				f.reopen()
				f.write("seat", "replayed")
			}
			f.tutti("status", "--healthy", "--wait", "1m")
		})
	}
}
