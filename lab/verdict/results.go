package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const module = "github.com/brightgate/tutti/"

// fairSkips is the reasons for which a test may be skipped in every lane.
var fairSkips = []string{
	"give -seed to trace one",
	"cluster client has no transactions", // redis-py's
	"this kernel has no socket filters: operation not supported",
}

// results is what the logs say. It names a test by its folder, a space, and its own name.
type results struct {
	failures []string
	ended    map[string]bool   // tests that passed or failed
	skipped  map[string]string // what each skipped test said
}

// add reads one log.
func (r *results) add(log string, events []byte) {
	if r.ended == nil {
		r.ended, r.skipped = map[string]bool{}, map[string]string{}
	}
	running := map[string][]string{} // what each test, and each package, has said so far
	fail := func(test, how string) {
		const lines = 150
		said := running[test]
		r.failures = append(r.failures, fmt.Sprintf("%s %s, in %s:\n%s", test, how, log, strings.Join(said[max(0, len(said)-lines):], "")))
	}
	for line := range bytes.Lines(events) {
		var e struct{ Action, Package, ImportPath, Test, Output string }
		if json.Unmarshal(line, &e) != nil {
			continue // A build may print plain text.
		}
		test := strings.TrimSpace(strings.TrimPrefix(e.Package+e.ImportPath, module) + " " + e.Test)
		switch e.Action {
		case "output", "build-output":
			if !strings.HasPrefix(e.Output, "=== ") {
				running[test] = append(running[test], e.Output)
			}
			continue
		case "fail", "build-fail":
			fail(test, "failed")
			r.ended[test] = true
		case "pass":
			r.ended[test] = true
		case "skip":
			if e.Test != "" {
				r.skipped[test] += strings.Join(running[test], "")
			}
		default:
			continue
		}
		delete(running, test)
	}
	// A panic or a timeout is printed under whichever test spoke last, and that test never ends.
	for _, test := range slices.Sorted(maps.Keys(running)) {
		if at := slices.IndexFunc(running[test], isCrash); at >= 0 {
			running[test] = running[test][at:min(at+60, len(running[test]))]
			fail(test, "did not end")
		}
	}
}

func isCrash(line string) bool {
	return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
}

// gaps describes the declared tests, and the subtests, that ran to their end in no lane.
func (r *results) gaps(declared []string) (gaps []string) {
	all := slices.AppendSeq(slices.Clone(declared), maps.Keys(r.skipped))
	slices.Sort(all)
	for _, test := range slices.Compact(all) {
		said, skipped := r.skipped[test]
		switch {
		case r.ended[test]:
		case !skipped:
			gaps = append(gaps, test+" ran in no lane: add it to one in .ci/run, or give its file the build tag long")
		case !slices.ContainsFunc(fairSkips, func(reason string) bool { return strings.Contains(said, reason) }):
			gaps = append(gaps, fmt.Sprintf("%s was skipped wherever it ran:\n%s", test, said))
		}
	}
	return gaps
}
