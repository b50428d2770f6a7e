//go:build long

package operate_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// The operator's link to the nodes carries 256 kbit/s, so one value of a megabyte cannot arrive in the 30 s that a
// node gives other requests. This takes over a minute, so it has the build tag of the slow tests.
func TestARestoreOverAVerySlowLinkFinishes(t *testing.T) {
	if os.Getenv(inOwnNetwork) == "" {
		repeatInOwnNetwork(t)
		return
	}
	const nodes, firstPort = 5, 20000
	setUp(t, "ip link set lo mtu 1500 up")
	old := cluster{devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 64, Port: firstPort + 100}), t}
	writer, value := old.dial(), make([]byte, 1<<20)
	for i := range 2 {
		rand.Read(value)
		old.eventually(func() error {
			_, err := writer.Do(devtest.Context(t), "SET", fmt.Sprint("k", i), string(value))
			return err
		})
	}
	backup := old.backup()
	devcluster.Kill(old.Nodes()...)

	setUp(t, "tc qdisc add dev lo root handle 1: htb")
	setUp(t, "tc class add dev lo parent 1: classid 1:1 htb rate 256kbit quantum 1500")
	setUp(t, "tc qdisc add dev lo parent 1:1 pfifo limit 100")
	for i := range nodes {
		for _, end := range []string{"sport", "dport"} {
			setUp(t, fmt.Sprintf("tc filter add dev lo parent 1: protocol ip u32 match ip %s %d 0xffff flowid 1:1", end, firstPort+3*i+2))
		}
	}
	// The link needs about 90 s for all the keys.
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	restored, err := devcluster.Start(ctx, devcluster.Config{Binary: devtest.Binary(t), Dir: t.TempDir(), Nodes: nodes, Port: firstPort, Backup: backup})
	must(t, err)
	devcluster.Kill(restored.Nodes()...)
}

const inOwnNetwork = "TUTTI_TEST_IN_OWN_NETWORK"

// repeatInOwnNetwork runs the test in another process, whose loopback it may slow down.
func repeatInOwnNetwork(t *testing.T) {
	devtest.Binary(t) // Modules cannot be downloaded in there.
	cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), inOwnNetwork+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Skipf("this test needs a network namespace, which takes root: %v", err)
	}
	t.Logf("%s", out)
	must(t, err)
}

func setUp(t *testing.T, line string) {
	words := strings.Fields(line)
	if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		t.Skipf("this test needs %q: %v: %s", line, err, out)
	}
}
