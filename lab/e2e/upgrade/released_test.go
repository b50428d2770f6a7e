//go:build long

package upgrade

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// released has the releases that are left by one planned stop.
var released = []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0"}

func buildRelease(t *testing.T, release string) build {
	binary := devtest.Release(t, release)
	return func(testing.TB) string { return binary }
}

// older is a cluster that an older release has founded.
type older struct {
	mixed
	release string
	// was is that release, and is is this one.
	was, is build
	// address is as that release takes it.
	address string
	// sold has the buyer of each seat whose sale was confirmed.
	sold map[string]string
}

func eachRelease(t *testing.T, test func(t *testing.T, o *older)) {
	t.Parallel()
	for _, release := range released {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			was := buildRelease(t, release)
			o := &older{release: release, was: was, is: devtest.Binary, sold: map[string]string{}}
			o.mixed = launch(t, devcluster.Config{}, was, was, was)
			o.found("init", "--ensembles", "8")
			test(t, o)
		})
	}
}

func (o *older) hosts() string {
	var all []string
	for _, n := range o.Nodes() {
		all = append(all, n.Addr)
	}
	return strings.Join(all, ",")
}

func (o *older) found(args ...string) {
	o.address = o.hosts()
	said := o.succeeds(o.was, append(args, "--peers", "3")...)
	o.address = regexp.MustCompile(`[0-9a-f-]{16,}@`).FindString(said) + o.hosts()
	if args[0] == "restore" && o.release >= "0.3.0" {
		o.succeeds(o.was, "open")
	}
	o.succeeds(o.was, "status", "--healthy", "--wait", "1m")
}

func (o *older) command(release build, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(o.ctx(), release(o.t), append(args, "--addr", o.address)...)
	cmd.Env = append(cmd.Environ(), "XDG_STATE_HOME="+o.t.TempDir())
	return cmd
}

func (o *older) succeeds(release build, args ...string) string {
	o.t.Helper()
	out, err := o.command(release, args...).CombinedOutput()
	if err != nil {
		o.t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return string(out)
}

func (o *older) isRefused(release build, args ...string) {
	o.t.Helper()
	out, err := o.command(release, args...).CombinedOutput()
	wantText(o.t, fmt.Sprint(args, err, string(out)), "exit status", "wrong release")
}

// gateway starts one of the older release.
func (o *older) gateway() *redis.Client {
	ports, err := devcluster.ReservePorts()
	devtest.Must(o.t, err)
	addr := fmt.Sprint("127.0.0.1:", ports.First)
	cmd := o.command(o.was, "gateway", "--listen", addr)
	devtest.Must(o.t, cmd.Start())
	door := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, ReadTimeout: devtest.Patience})
	o.t.Cleanup(func() {
		_, _, _ = door.Close(), cmd.Process.Kill(), cmd.Wait()
		ports.Release()
	})
	return door
}

// sell wants each seat sold to the buyer, unless it is known to be sold already.
func (o *older) sell(door *redis.Client, row, buyer string) {
	for i := range 32 {
		seat := fmt.Sprint(row, i)
		ask(o.t, door, []any{"CAS.GET", seat})
		devtest.Must(o.t, devcluster.Until(o.ctx(), 50*time.Millisecond, func() error { return door.SetNX(o.ctx(), seat, buyer, 0).Err() }))
		if o.sold[seat] == "" {
			o.sold[seat] = buyer
		}
	}
}

func (o *older) hasEverySale(door *redis.Client) {
	o.t.Helper()
	for seat, buyer := range o.sold {
		if got := ask(o.t, door, []any{"GET", seat}); got != buyer {
			o.t.Errorf("%s was sold to %s, and has %s", seat, buyer, got)
		}
	}
}

// restart kills some nodes, and starts them on a release.
func (o *older) restart(release build, nodes ...*devcluster.Node) error {
	devcluster.Kill(nodes...)
	for _, n := range nodes {
		o.installed[n.Index] = release(o.t)
	}
	return devcluster.StartAll(o.ctx(), nodes...)
}

// awaitUpgrade returns a gateway of this release.
func (o *older) awaitUpgrade(args ...string) *redis.Client {
	// Unlike succeeds, this notes the cluster's name.
	o.run(append([]string{"status", "--wait", "1m"}, args...)...)
	return connect(o.t, o.Cluster)
}

// It follows docs/operations.md, with every mistake on the way that the old release's habits suggest.
func TestThePlannedStopAndTheWayBack(t *testing.T) {
	eachRelease(t, func(t *testing.T, o *older) {
		nodes, backup, oldDoor := o.Nodes(), filepath.Join(t.TempDir(), "backup"), o.gateway()
		o.sell(oldDoor, "a", "ann")
		o.succeeds(o.was, "backup", backup)
		follower, followed := o.followIfItCan()
		for _, args := range [][]string{{"status"}, {"backup", t.TempDir()}, {"drain", "n0"}} {
			o.isRefused(o.is, args...)
		}

		wantText(t, o.restart(o.is, nodes[0]), "exit status 1", "still runs a release before 0.5")
		devtest.Must(t, o.restart(o.was, nodes[0]))
		o.succeeds(o.was, "status", "--healthy", "--wait", "1m")

		for _, n := range nodes {
			devtest.Must(t, n.Terminate(o.ctx()))
		}
		devtest.Must(t, o.restart(o.is, nodes...))
		door := o.awaitUpgrade("--healthy")
		o.hasEverySale(door)
		o.comesToSay("upgrade status", "tutti upgrade finalize")
		o.run("backup", t.TempDir())
		for _, args := range [][]string{{"status"}, {"backup", t.TempDir()}, {"drain", "n0"}, {"recover", "--lost", "n0"}} {
			o.isRefused(o.was, args...)
		}
		if follower != nil {
			wantText(t, fmt.Sprint(follower.Wait(), follower.Stderr), "exit status", "wrong release")
		}
		if oldDoor.Del(o.ctx(), "a0").Err() == nil {
			t.Error("an old gateway is served")
		}
		o.hasEverySale(door)

		devcluster.Kill(nodes...)
		leavesAlone(t, nodes[0].Data, func() { wantRefusal(t, o.restart(o.was, nodes[0])) })

		for _, from := range append(followed, backup) {
			o.Kill()
			o.mixed = launch(t, devcluster.Config{}, o.was, o.was, o.was)
			o.found("restore", from)
			o.hasEverySale(o.gateway())
		}
	})
}

// wantRefusal requires an older release's last words on a directory of this one. It must not advise moving that aside.
func wantRefusal(t *testing.T, err error) {
	t.Helper()
	if wantText(t, err, "exit status 78"); !regexp.MustCompile(`(no way back|run the release that wrote it).*\s*$`).MatchString(err.Error()) {
		t.Errorf("the older release says: %v", err)
	}
}

// followIfItCan returns once an old `backup --follow` has saved a cut.
func (o *older) followIfItCan() (follower *exec.Cmd, dirs []string) {
	if o.release < "0.3.0" {
		return nil, nil
	}
	dir := o.t.TempDir()
	follower = o.command(o.was, "backup", dir, "--follow")
	awaitFirstCut(o.t, follower)
	return follower, []string{dir}
}

// The nodes that were paused during the stop wake on the old release. Whichever side has the majority sells, and the other does not.
func TestNodesThatMissedThePlannedStopHarmNothing(t *testing.T) {
	for _, missed := range []int{1, 2} {
		t.Run(fmt.Sprint(missed, " of 3"), func(t *testing.T) {
			eachRelease(t, func(t *testing.T, o *older) {
				paused, others, oldDoor := o.Nodes()[:missed], o.Nodes()[missed:], o.gateway()
				o.sell(oldDoor, "a", "ann")
				for _, n := range paused {
					n.Freeze()
				}
				devtest.Must(t, o.restart(o.is, others...))
				for _, n := range paused {
					n.Thaw()
				}
				ctx, cancel := context.WithTimeout(o.ctx(), 3*time.Second)
				defer cancel()
				if missed == 2 {
					o.sell(oldDoor, "b", "bob")
				} else if oldDoor.Set(ctx, "a0", "bob", 0).Err() == nil {
					t.Error("a minority of old nodes has sold a seat again")
				}
				_, _ = o.Admin(o.ctx(), "status") // for the name
				o.comesToSay("upgrade status", "need a newer release to take part in it: n0")
				<-ctx.Done()

				devtest.Must(t, o.restart(o.is, paused...))
				door := o.awaitUpgrade("--healthy")
				o.sell(door, "a", "eve")
				o.sell(door, "b", "eve")
				o.hasEverySale(door)
				o.understoodEveryMessage()
			})
		})
	}
}

func TestAnOlderReleaseOpensAnInterruptedMigrationWholeOrRefusesIt(t *testing.T) {
	// The samples' ports are also those of the test that opens them, so this one does not run beside it.
	for _, release := range released {
		t.Run(release, func(t *testing.T) {
			files, _ := openSample(t, "testdata/"+release+".zip")
			was, opened := buildRelease(t, release)(t), 0
			steps := atEveryStep(t, files, func(data, holds string) error {
				if id := identityOf(t, data); id.Stamp < 3 {
					opened++
					return opensWhole(t, was, data, holds)
				}
				_, err := runAlone(t, was, data, nil)
				wantRefusal(t, err)
				return nil
			})
			t.Logf("it opens %d of %d", opened, 2*steps)
		})
	}
}
