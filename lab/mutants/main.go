// Command mutants shows that the tests can fail. It puts deliberate bugs into the system one at a
// time, through go test -overlay so that no source file changes, and says which test catches each.
//
//	go run ./lab/mutants [-run REGEXP] [-tests REGEXP] [-seeds N]
//
// It exits with status 1 unless every bug is caught.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

type mutant struct {
	name, bug string
	edits     []edit
}

// edit replaces the one place in a package under internal/ that has the given code. Spacing and
// files do not matter, so that an edit outlasts changes around it.
type edit struct{ pkg, from, to string }

var (
	only  = flag.String("run", "", "apply only the bugs whose names match")
	tests = flag.String("tests", "", "run only the tests whose names match")
	seeds = flag.Int("seeds", 0, "how many seeds to try, instead of the fixed slice")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run() error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	for _, pkg := range append([]string{"protocol/core", "workload"}, unsimulated...) {
		if failure, err := try(mutant{}, suiteFor(pkg)); err != nil || failure != "" {
			return errors.Join(errors.New("the tests must pass without a bug first; "+failure), err)
		}
	}
	applied, caught := 0, 0
	for _, m := range catalog {
		if !wanted.MatchString(m.name) {
			continue
		}
		failure, err := try(m, suiteFor(m.judge()))
		if err != nil {
			return fmt.Errorf("%s: %w", m.name, err)
		}
		if applied++; failure == "" {
			failure = "NOT CAUGHT"
		} else {
			caught++
		}
		fmt.Printf("%-26s %s\n%-26s   %.150s\n", m.name, m.bug, "", failure)
	}
	if fmt.Printf("%d of %d caught\n", caught, applied); caught < applied {
		return errors.New("some bugs were not caught; strengthen the tests")
	}
	return nil
}

var (
	failedTest = regexp.MustCompile(`(?s).*--- FAIL: (\S+)`)
	complaint  = regexp.MustCompile(`_test.go:\d+: (.*)`)
)

// unsimulated is the packages whose bugs their own tests must catch.
var unsimulated = []string{"node", "redis/script", "redis/resp", "redis/command", "store"}

// judge returns the package whose tests must catch a bug. Those named history-… are there to show that
// the check of a real cluster's history can fail, so no other test may catch them.
func (m mutant) judge() string {
	if strings.HasPrefix(m.name, "history-") {
		return "workload"
	}
	return m.edits[0].pkg
}

// suiteFor returns the arguments of go test for a bug in a package.
func suiteFor(pkg string) []string {
	if pkg == "redis/lua" {
		pkg = "redis/script" // The language is tested with its libraries.
	}
	if pkg == "workload" {
		// The bug is in the nodes that this test builds, where Go's cache of results cannot see it.
		return []string{"./lab/workload", "-count=1"}
	}
	if slices.Contains(unsimulated, pkg) {
		return []string{"./internal/" + pkg}
	}
	return []string{"./lab/sim", "-failures=1", fmt.Sprint("-seeds=", *seeds)}
}

// try runs tests with a bug, and returns the first failure, if there is one.
func try(m mutant, suite []string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := m.writeOverlay(root, dir)
	if err != nil {
		return "", err
	}
	cmd := exec.Command("go", append([]string{"test", "-overlay", overlay, "-vet=off", "-failfast", fmt.Sprint("-timeout=", 10*time.Minute+time.Duration(*seeds)*50*time.Millisecond), "-run", *tests}, suite...)...)
	cmd.Dir = root
	// A test that builds the binary must build the bug into that too.
	cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay)
	out, err := cmd.CombinedOutput()
	if err == nil {
		return "", nil
	}
	test, why := failedTest.FindSubmatch(out), complaint.FindSubmatch(out)
	if test == nil || why == nil {
		return "", fmt.Errorf("the tests did not run: %w\n%s", err, out)
	}
	return fmt.Sprintf("%s: %s", test[1], why[1]), nil
}

func moduleRoot() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(out))), err
}

// writeOverlay writes the changed files and their index into dir, and returns the index's path.
func (m mutant) writeOverlay(root, dir string) (string, error) {
	changed, err := m.apply(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range changed {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o600)
}

// apply returns the new source of each file that the bug changes.
func (m mutant) apply(root string) (map[string]string, error) {
	changed := map[string]string{}
	for _, e := range m.edits {
		paths, err := filepath.Glob(filepath.Join(root, "internal", e.pkg, "*.go"))
		if err != nil {
			return nil, err
		}
		pattern, places := e.pattern(), 0
		for _, path := range paths {
			source, ok := changed[path]
			if !ok && !strings.HasSuffix(path, "_test.go") {
				b, err := os.ReadFile(path)
				if source = string(b); err != nil {
					return nil, err
				}
			}
			if n := len(pattern.FindAllStringIndex(source, -1)); n > 0 {
				changed[path], places = pattern.ReplaceAllLiteralString(source, e.to), places+n
			}
		}
		if places != 1 {
			return nil, fmt.Errorf("package %s has %q in %d places, not one: update the bug in lab/mutants", e.pkg, e.from, places)
		}
	}
	return changed, nil
}

func (e edit) pattern() *regexp.Regexp {
	const gap = `(?:\s|//[^\n]*\n)*`
	tokens := regexp.MustCompile(`\w+|\S`).FindAllString(e.from, -1)
	for i, token := range tokens {
		tokens[i] = regexp.QuoteMeta(token)
	}
	return regexp.MustCompile(strings.Join(tokens, gap))
}
