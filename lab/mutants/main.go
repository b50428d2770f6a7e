// Command mutants shows that the tests can fail. It puts each deliberate bug into the system, through
// go test -overlay so that no source file changes, and says which test catches it. A test has caught
// a bug if it fails with the bug and passes without.
//
//	go run ./lab/mutants [-run REGEXP] [-tests REGEXP] [-seeds N] [-parallel N] [-record]
//
// It exits with status 1 unless every bug is caught.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
)

var (
	only     = flag.String("run", "", "apply only the bugs whose names match")
	tests    = flag.String("tests", "", "run only the tests whose names match")
	seeds    = flag.Int("seeds", 0, "how many seeds to try, instead of the fixed slice")
	parallel = flag.Int("parallel", runtime.GOMAXPROCS(0), "how many bugs to try at once")
	record   = flag.Bool("record", false, "note in "+catchersFile+" which test caught each bug, so that later runs try it first")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	bugs := slices.DeleteFunc(slices.Clone(catalog), func(m mutant) bool { return !wanted.MatchString(m.name) })
	if len(bugs) == 0 {
		return fmt.Errorf("no bug has a name that matches %q", *only)
	}
	if *parallel < 1 {
		return errors.New("-parallel must be at least 1")
	}
	root, err := moduleRoot()
	if err != nil {
		return err
	}
	known, err := readCatchers(root)
	if err != nil {
		return err
	}
	var (
		j      = &judge{root: root, cores: max(2, runtime.GOMAXPROCS(0)/min(*parallel, len(bugs)))}
		trials errgroup.Group
		mu     sync.Mutex
		caught = catchers{}
	)
	trials.SetLimit(*parallel)
	for _, m := range bugs {
		if ctx.Err() != nil {
			break
		}
		trials.Go(func() error {
			f, err := j.try(ctx, m, known[m.name])
			mu.Lock()
			defer mu.Unlock()
			verdict := fmt.Sprintf("%.150s", f.test+": "+f.complaint)
			if err != nil {
				verdict = "NOT CAUGHT: " + err.Error()
			} else {
				caught[m.name] = f.test
			}
			fmt.Printf("%-26s %s\n%-26s   %s\n", m.name, m.bug, "", verdict)
			return nil
		})
	}
	_ = trials.Wait() // Each trial has printed its own error.
	fmt.Printf("%d of %d caught\n", len(caught), len(bugs))
	if *record {
		if err := known.update(root, caught); err != nil {
			return err
		}
	}
	if len(caught) < len(bugs) {
		return errors.New("some bugs were not caught; strengthen the tests")
	}
	return nil
}

func moduleRoot() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(out))), err
}
