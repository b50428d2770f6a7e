package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/brightgate/tutti/lab/overlay"
)

// unsimulated is the packages whose bugs their own tests must catch.
var unsimulated = []string{"base/fair", "node", "protocol/room", "redis/script", "redis/resp", "redis/gateway", "redis/command", "store"}

const simulator = "./lab/sim"

// suite returns the package whose tests must catch a bug. Those named history-… are there to show that
// the check of a real cluster's history can fail, so no other test may catch them.
func (m mutant) suite() string {
	switch pkg := m.edits[0].pkg; {
	case strings.HasPrefix(m.name, "history-"):
		return "./lab/workload"
	case strings.HasPrefix(m.name, "command-"):
		return "./internal/redis/command" // Its tests take requests through every order of their steps.
	case strings.HasPrefix(m.name, "marks-position-"):
		return "./internal/protocol/marks"
	case strings.HasPrefix(m.name, "recorder-"):
		return "./internal/protocol/recorder"
	case strings.HasPrefix(m.name, "bulk-"):
		return "./internal/protocol/bulk"
	case strings.HasPrefix(m.name, "sequence-"):
		return "./internal/protocol/admission"
	case pkg == "../client":
		return "./client"
	case pkg == "redis/lua":
		return "./internal/redis/script" // The language is tested with its libraries.
	case strings.HasPrefix(m.name, "chain-"):
		return "./internal/redis/resp" // A simulated gateway keeps its order even if a node does not.
	case pkg == "redis/tunnel":
		return "./internal/redis/resp" // It is tested with the clients that it must give way to.
	case pkg == "store/legacy":
		return "./internal/store" // It is tested through the migration.
	case slices.Contains(unsimulated, pkg):
		return "./internal/" + pkg
	}
	return simulator
}

// judge runs tests with bugs and without. It is safe for concurrent use.
type judge struct {
	root  string
	cores int      // for each run of tests
	sound sync.Map // from a suite and a test to a func() error, which runs that test once without a bug
}

// failure is the first test that failed in a run. It is zero if none did.
type failure struct{ test, complaint string }

// try returns the test that catches a bug, or an error if none does. It begins with the likely test, if there is one.
func (j *judge) try(ctx context.Context, m mutant, likely string) (failure, error) {
	var stages [][]string
	if likely != "" && *tests == "" {
		stages = append(stages, []string{"-run", "^" + likely + "$"})
	}
	if m.suite() == simulator {
		stages = append(stages, []string{"-run", *tests, "-short"})
	}
	for _, args := range append(stages, []string{"-run", *tests}) {
		f, err := j.test(ctx, m, m.suite(), args...)
		if err != nil {
			return f, err
		}
		if f.test != "" {
			return f, j.passesWithoutBug(ctx, m.suite(), f.test)
		}
	}
	return failure{}, errors.New("every test passed")
}

func (j *judge) passesWithoutBug(ctx context.Context, suite, test string) error {
	check, _ := j.sound.LoadOrStore([2]string{suite, test}, sync.OnceValue(func() error {
		f, err := j.test(ctx, mutant{}, suite, "-run", "^"+test+"$")
		if f.test != "" {
			return fmt.Errorf("%s fails without the bug too: %s", f.test, f.complaint)
		}
		return err
	}))
	return check.(func() error)()
}

// test runs a suite with a bug, and kills it at its first failure: -failfast would let parallel tests go on.
func (j *judge) test(ctx context.Context, m mutant, suite string, args ...string) (failure, error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return failure{}, err
	}
	defer os.RemoveAll(dir)
	index, err := overlay.Write(j.root, dir, m.changes())
	if err != nil {
		return failure{}, err
	}
	timeout := 30*time.Minute + time.Duration(*seeds)*50*time.Millisecond
	// The test of a known bug also fails when that bug no longer shows, which almost any change can bring about.
	args = append([]string{"test", suite, "-json", "-count=1", "-vet=off", "-skip=^TestKnown", fmt.Sprint("-timeout=", timeout)}, args...)
	if suite == simulator {
		args = append(args, "-all", "-failures=1", fmt.Sprint("-seeds=", *seeds))
	}
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = j.root
	// Through GOFLAGS, the bug also gets into any binary that a test builds, so none may be given to it.
	cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+index, "TUTTI_TEST_BINARY=", "TUTTI_TEST_BINARY_NEXT=",
		"TMPDIR="+dir, fmt.Sprint("GOMAXPROCS=", j.cores))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	events, err := cmd.StdoutPipe()
	if err != nil {
		return failure{}, err
	}
	if err := cmd.Start(); err != nil {
		return failure{}, err
	}
	f, output := firstFailure(events)
	if f.test != "" {
		kill()
	}
	if err := cmd.Wait(); err != nil && f.test == "" {
		return f, fmt.Errorf("the tests did not run to their end: %w\n%s%s", err, output[max(0, len(output)-2000):], &stderr)
	}
	return f, nil
}

var complaint = regexp.MustCompile(`(?:_test.go:\d+|panic): (.*)`)

// firstFailure reads the events of go test -json until a test fails. If none does, it returns all the output.
func firstFailure(events io.Reader) (failure, string) {
	var all strings.Builder
	said := map[string]string{} // the first thing that each test said
	for in := json.NewDecoder(events); ; {
		var e struct{ Action, Test, Output string }
		if in.Decode(&e) != nil {
			return failure{}, all.String()
		}
		all.WriteString(e.Output)
		if m := complaint.FindStringSubmatch(e.Output); m != nil {
			said[e.Test] = cmp.Or(said[e.Test], m[1])
		}
		if e.Action == "fail" && e.Test != "" {
			test, _, _ := strings.Cut(e.Test, "/") // A subtest may not make sense without its siblings.
			return failure{test, said[e.Test]}, ""
		}
	}
}
