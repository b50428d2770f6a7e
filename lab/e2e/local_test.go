package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	out, err := exec.CommandContext(devtest.Context(t), devtest.Binary(t), "demo", "--ensembles=64", "--calm=1s", "--freeze=2s").CombinedOutput()
	for _, want := range []string{"console is at http://", "freezes", "wakes up", "No seat sold twice"} {
		if err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("want %q, got %v:\n%s", want, err, out)
		}
	}
}

type devNode struct {
	Name, Addr, Data string
	PID              int
	Argv             []string
}

// runDev returns once tutti dev is ready.
func runDev(t *testing.T, dir string, port int, flags ...string) (dev *exec.Cmd, nodes []devNode) {
	dev = exec.CommandContext(devtest.Context(t), devtest.Binary(t), "dev", "--nodes=3", "--ensembles=16", "--dir", dir, "--port", fmt.Sprint(port))
	dev.Args = append(dev.Args, flags...)
	dev.Stderr = t.Output()
	dev.Cancel = func() error { return dev.Process.Signal(syscall.SIGTERM) }
	out, err := dev.StdoutPipe()
	devtest.Must(t, err)
	devtest.Must(t, dev.Start())
	t.Cleanup(func() { _ = dev.Wait() })
	if line, _ := bufio.NewReader(out).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("tutti dev printed %q", line)
	}
	data, err := os.ReadFile(filepath.Join(dir, "nodes.json"))
	devtest.Must(t, err)
	devtest.Must(t, json.Unmarshal(data, &nodes))
	return dev, nodes
}

func TestDevOutlivesANodeAndResumes(t *testing.T) {
	t.Parallel()
	devtest.Binary(t)
	ports, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	t.Cleanup(ports.Release)
	dir := t.TempDir()
	dev, nodes := runDev(t, dir, ports.First)
	if len(nodes) != 3 || nodes[2].Addr != fmt.Sprint("127.0.0.1:", ports.First+6) || nodes[2].Data != filepath.Join(dir, "n2") {
		t.Fatalf("nodes.json has %+v", nodes)
	}
	client, err := workload.NewRecorder(devtest.Context(t), []string{nodes[0].Addr, nodes[1].Addr})
	devtest.Must(t, err)
	defer client.Close()

	devtest.Must(t, syscall.Kill(nodes[2].PID, syscall.SIGKILL))
	_, err = client.Insist(devtest.Context(t), func() workload.Command { return workload.Put("seat", client.Unique("sold")) })
	devtest.Must(t, err)

	// A node's argv brings it back.
	again := exec.CommandContext(devtest.Context(t), nodes[2].Argv[0], nodes[2].Argv[1:]...)
	devtest.Must(t, devcluster.Until(devtest.Context(t), 0, func() error {
		if syscall.Kill(nodes[2].PID, 0) == nil {
			return fmt.Errorf("process %d is still there", nodes[2].PID)
		}
		return again.Start()
	}))
	devtest.Must(t, devcluster.Until(devtest.Context(t), workload.ProbeEvery, func() error {
		return exec.Command(devtest.Binary(t), "status", "--healthy", "--addr", nodes[2].Addr).Run()
	}))

	// Neither that node nor a stopped one outlives tutti dev.
	devtest.Must(t, syscall.Kill(nodes[1].PID, syscall.SIGSTOP))
	devtest.Must(t, dev.Process.Signal(syscall.SIGINT))
	devtest.Must(t, dev.Wait())
	devtest.Must(t, again.Wait())
	for _, n := range nodes {
		if syscall.Kill(n.PID, 0) == nil {
			t.Errorf("%s is still running", n.Name)
		}
	}
	runDev(t, dir, ports.First)
	devtest.Must(t, client.Audit(devtest.Context(t)).Err())
}

func TestDevSaysWhatToDoAfterAnInterruptedFirstStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, _ := runDev(t, dir, 0)
	devtest.Must(t, dev.Process.Signal(syscall.SIGINT))
	devtest.Must(t, dev.Wait())
	devtest.Must(t, os.Remove(filepath.Join(dir, "layout.json"))) // which is written last
	out, err := exec.CommandContext(devtest.Context(t), dev.Path, dev.Args[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "delete that directory") {
		t.Errorf("it ends with %v:\n%s", err, out)
	}
}
