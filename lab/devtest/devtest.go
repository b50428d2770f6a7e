// Package devtest gives tests a freshly built tutti binary and local clusters of it.
// A package that uses it declares:
//
//	func TestMain(m *testing.M) { devtest.Main(m) }
//
// A test's first call of this package waits until the machine has room for another cluster, and keeps that room
// until the test ends. So call t.Parallel before it, or the room stays taken while the test is paused.
package devtest

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/views"
)

// Patience bounds a wait for something that must happen. It is there to end a test that
// hangs, not to measure, so it allows for a small and busy machine.
const Patience = 2 * time.Minute

// binaryVariable names a binary that is built already, so that many packages need not each link their own.
const binaryVariable = "TUTTI_TEST_BINARY"

var binDir string

// Main runs a package's tests, and removes the binary that they built.
func Main(m *testing.M) {
	err := machine.open()
	if err != nil {
		log.Fatal(err)
	}
	if binDir, err = os.MkdirTemp("", "tutti-bin-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(binDir)
	// Nodes and gateways must not remember a test's clusters in the user's home.
	if err := os.Setenv("XDG_STATE_HOME", filepath.Join(binDir, "state")); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// Binary builds cmd/tutti with the tag lab, once for the test process, with the race detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	return built(t, thisRelease)
}

// NextBinary is Binary for the release in lab/nextrelease.
func NextBinary(t testing.TB) string {
	t.Helper()
	return built(t, nextRelease)
}

// With the profile, Go would compile every package a second time. CI tests such a binary too.
var (
	thisRelease = builder("tutti", binaryVariable, "build -buildvcs=false -pgo=off", "./cmd/tutti")
	nextRelease = builder("tutti-next", binaryVariable+"_NEXT", "run ./lab/nextrelease/build")
)

func built(t testing.TB, build func() (string, error)) string {
	t.Helper()
	if binDir == "" {
		t.Fatal("call devtest.Main from TestMain")
	}
	machine.take(t)
	path, err := build()
	Must(t, err)
	return path
}

func builder(name, variable, goCommand string, packages ...string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		if path := os.Getenv(variable); path != "" {
			return path, nil
		}
		gomod, err := exec.Command("go", "env", "GOMOD").Output()
		if err != nil {
			return "", fmt.Errorf("go env: %w", err)
		}
		path := filepath.Join(binDir, name)
		flags := []string{"-tags=lab", fmt.Sprint("-race=", raceEnabled()), "-o", path}
		cmd := exec.Command("go", slices.Concat(strings.Fields(goCommand), flags, packages)...)
		cmd.Dir = filepath.Dir(strings.TrimSpace(string(gomod)))
		if out, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("go %s: %w\n%s", goCommand, err, out)
		}
		touchSources(cmd.Dir)
		return path, nil
	})
}

// touchSources lists the binary's source directories, which makes them inputs of the test:
// otherwise go test would reuse a cached pass after they changed.
func touchSources(root string) {
	for _, dir := range []string{"cmd", "client", "internal", "lab"} {
		_ = filepath.WalkDir(filepath.Join(root, dir), func(string, fs.DirEntry, error) error { return nil })
	}
}

func raceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	t.Helper()
	machine.take(t) // That wait must not use up the patience.
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Must ends the test if err is not nil.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Launch is devcluster.Launch, with the binary, a temporary directory and 32 ensembles as
// defaults. The nodes are killed with the test, which fails if any has panicked or raced, or
// has shown a view going backwards. A failed test prints the ends of their logs.
func Launch(t testing.TB, cfg devcluster.Config) *devcluster.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	if cfg.Ensembles == 0 {
		cfg.Ensembles = 32
	}
	c, err := devcluster.Launch(Context(t), cfg)
	Must(t, err)
	stopWatching := views.Watch(c, 100*time.Millisecond)
	t.Cleanup(func() {
		shown := stopWatching()
		c.Kill()
		for _, err := range []error{shown.Err(), c.Crashes()} {
			if err != nil {
				t.Error(err)
			}
		}
		for _, n := range append(c.Nodes(), c.Gateways()...) {
			if t.Failed() {
				t.Logf("the log of %s ends:\n%s", n, n.LogTail(20))
			}
		}
	})
	return c
}

// Start is Launch, then init, and returns when the cluster is healthy.
func Start(t testing.TB, cfg devcluster.Config) *devcluster.Cluster {
	t.Helper()
	c := Launch(t, cfg)
	if !c.Resumed() {
		Must(t, c.Init(Context(t)))
	}
	Must(t, c.WaitHealthy(Context(t)))
	return c
}

// Gateway starts a gateway in front of the cluster, and returns it when it listens. It ends with the cluster.
func Gateway(t testing.TB, c *devcluster.Cluster) *devcluster.Node {
	t.Helper()
	g, err := c.AddGateway(Context(t))
	Must(t, err)
	return g
}
