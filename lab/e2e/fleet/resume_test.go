package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func startWithRuntimeDirs(t *testing.T) *fleet {
	t.Parallel()
	f := launchWith(t, devcluster.Config{Nodes: 5, Ensembles: 16, RuntimeDirs: true})
	if f.Nodes()[0].RuntimeDir() == "" {
		t.Skip("this machine has no directory in memory")
	}
	return f
}

func TestRestartsBesideDeadNodesNeedNoOperator(t *testing.T) {
	f := startWithRuntimeDirs(t)
	f.play(func() {
		dead, rest := f.Nodes()[:2], f.Nodes()[2:]
		devcluster.Kill(dead...)
		f.must(rest[0].Restart(f.ctx()))
		f.write("seat", "after a graceful restart")
		for range 3 {
			devcluster.Kill(rest...)
			f.startAll(rest...)
		}
		f.write("seat", "after three crashes of all")

		// A reboot is another matter.
		rest[0].Kill()
		f.must(rest[0].LoseMemory())
		f.startAll(rest[0])
		f.awaitOutage(admin.Restarted, dead...)
		f.startAll(dead...)
	})
}

// As in TestForgetfulPeersMakeNoMajority, but the old disk has a runtime directory to vouch for it.
func TestARuntimeDirectoryVouchesForNoOldDisk(t *testing.T) {
	t.Parallel()
	for _, memory := range []string{"kept", "restored from a copy"} {
		t.Run(memory, func(t *testing.T) {
			f := startWithRuntimeDirs(t)
			f.play(func() {
				const key = "seat"
				abc := f.Nodes()[:3]
				c, copied := abc[2], filepath.Join(t.TempDir(), "memory")
				c.Freeze()
				old, err := c.Snapshot()
				f.must(err)
				f.must(os.CopyFS(copied, os.DirFS(c.RuntimeDir())))
				c.Thaw()

				f.cutOff(abc...)
				version := f.write(key, "sold")
				c.Kill()
				f.cutOff(abc[:2]...)
				f.must(c.Restore(old))
				if memory != "kept" {
					f.must(c.LoseMemory())
					f.must(os.CopyFS(c.RuntimeDir(), os.DirFS(copied)))
					f.must(os.Chmod(filepath.Join(c.RuntimeDir(), "token"), 0o600))
				}
				// By the second start, the old disk is the one that the token was made with.
				for range 2 {
					c.Kill()
					f.startAll(c)
					f.expectRefusals(key, f.Nodes()[2:])
				}
				f.cure()
				f.expect(key, "sold", version)
			})
		})
	}
}

// The token goes back in place, as in a snapshot of the whole machine.
func TestANodeStopsIfItsMemoryHasGoneBackWithItsDisk(t *testing.T) {
	f := startWithRuntimeDirs(t)
	f.Load.Stop()
	n := f.Nodes()[2]
	n.Kill()
	disk, err := n.Snapshot()
	f.must(err)
	path := filepath.Join(n.RuntimeDir(), "token")
	token, err := os.ReadFile(path)
	f.must(err)
	f.startAll(n)
	// Evidence takes two leases to reach the neighbours' disks.
	for began := time.Now(); time.Since(began) < 8*lease; {
		f.write("other", "value")
	}
	version := f.write("seat", "sold")
	n.Kill()
	f.must(n.Restore(disk))
	f.must(os.WriteFile(path, token, 0o600))
	_ = n.Start(f.ctx())
	if f.awaitExit(n); !strings.Contains(n.LogTail(5), "resumed from a snapshot") {
		t.Errorf("it does not say why it has stopped:\n%s", n.LogTail(5))
	}
	f.startAll(n)
	f.tutti("status", "--healthy", "--wait", "1m")
	f.expect("seat", "sold", version)
}

func TestPowerCutResumesWithoutOneMachineIfTheOperatorChoseSo(t *testing.T) {
	f := start(t, 5, 16)
	f.play(func() {
		const wait = 5 * time.Second
		f.tutti("set", "--resume-after", wait.String())
		f.must(f.WaitAgreed(f.ctx()))
		missing, late := f.rootPeers()[0], f.rootPeers()[1]
		f.cutPower()
		f.startAll(except(f.Nodes(), missing, late)...)
		f.awaitOutage(admin.Restarted, missing, late)

		began := time.Now()
		f.startAll(late)
		if o := f.awaitOutage(admin.Resuming, missing); o.ResumesIn > wait || !strings.Contains(o.Remedy, "resumes without "+missing.Name) {
			t.Errorf("status says %+v", o)
		}
		f.must(f.WaitServing(f.ctx()))
		if waited := time.Since(began); waited < wait {
			t.Errorf("service resumed after only %v", waited)
		}
		f.write("seat", "sold without "+missing.Name)
		f.startAll(missing)
		f.awaitMembers(f.Nodes()...)
	})
}

func TestAMajorityResumesUntilEveryNodeHasHeardOtherwise(t *testing.T) {
	f := start(t, 5, 16)
	f.play(func() {
		f.tutti("set", "--resume-with-majority")
		f.must(f.WaitAgreed(f.ctx()))
		dark := f.Nodes()[3:]
		f.cutPower()
		f.startAll(f.Nodes()[:3]...)
		f.awaitOutage(admin.Resuming, dark...)
		f.must(f.WaitServing(f.ctx()))
		f.write("seat", "sold by three")

		_, err := f.Admin(f.ctx(), "set", "--resume-with-majority=false")
		f.refused(err, "--resume-with-majority is NOT OFF YET")
		f.startAll(dark...)
		f.tutti("set", "--resume-with-majority=false")
		f.must(f.WaitAgreed(f.ctx()))
		if s := f.status(); s.ResumeWithMajority != "false" {
			t.Errorf("status says %q", s.ResumeWithMajority)
		}
	})
}

// The nodes that have not heard could resume together with two old disks, so the setting is not off yet.
func TestResumingIsOffOnlyWhenEveryNodeHasHeard(t *testing.T) {
	f := start(t, 5, 4)
	f.play(func() {
		f.tutti("set", "--resume-after", "1s")
		f.must(f.WaitAgreed(f.ctx()))
		away := f.Nodes()[4]
		away.Kill()
		_, err := f.Admin(f.ctx(), "set", "--resume-after", "0")
		f.refused(err, "NOT OFF YET, because "+away.Name)
		if s := f.status(); s.ResumeAfter != admin.TurningOff || !slices.Equal(s.ResumeUnheard, []string{away.Name}) {
			t.Errorf("status says %q, and that %v have not heard", s.ResumeAfter, s.ResumeUnheard)
		}
		f.startAll(away)
		f.tutti("set", "--resume-after", "0")
		f.must(f.WaitAgreed(f.ctx()))
		if s := f.status(); s.ResumeAfter != "0s" {
			t.Errorf("status says %q", s.ResumeAfter)
		}
	})
}

func TestResumeAfterIsRefusedBelowFivePeers(t *testing.T) {
	t.Parallel()
	f := &fleet{t: t, Cluster: devtest.Launch(t, devcluster.Config{Nodes: 4})}
	_, err := f.Admin(f.ctx(), "init", "--peers", "4", "--resume-after", "1m")
	f.refused(err, "needs 5 peers")
	f.must(f.Init(f.ctx()))
	_, err = f.Admin(f.ctx(), "set", "--resume-after", "1m")
	f.refused(err, "needs 5 peers")
}

// The node that is being asked dies, and the next has never heard that the setting was on.
func TestResumingIsNotCalledOffOnAStaleNodesWord(t *testing.T) {
	f := start(t, 7, 4)
	f.must(f.WaitAgreed(f.ctx()))
	peers := f.rootPeers()
	others := except(f.Nodes(), peers...)
	first, stale, away := peers[4], others[0], others[1]
	f.cutOff(stale)
	_, err := f.Exec(f.ctx(), "set", "--resume-after", "1s", "--addr", f.AddressOf(away))
	f.must(err)
	away.Kill()
	defer time.AfterFunc(3*time.Second, first.Kill).Stop()
	_, err = f.Exec(f.ctx(), "set", "--resume-after", "0", "--addr", f.AddressOf(first, stale))
	if err == nil {
		t.Errorf("the command succeeds, though %s has the setting on its disk", away)
	}
}
