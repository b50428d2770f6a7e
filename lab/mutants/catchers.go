package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const catchersFile = "lab/mutants/catchers.txt"

// catchers maps a bug to the test that last caught it. It only says what to try first: a line that
// is missing or stale costs time, and changes no verdict.
type catchers map[string]string

func readCatchers(root string) (catchers, error) {
	text, err := os.ReadFile(filepath.Join(root, catchersFile))
	c := catchers{}
	for line := range strings.Lines(string(text)) {
		bug, test, _ := strings.Cut(strings.TrimSpace(line), " ")
		c[bug] = test
	}
	return c, err
}

// update writes the file anew, with the newer findings and without bugs that have left the catalog.
func (c catchers) update(root string, newer catchers) error {
	var lines []string
	for _, m := range catalog {
		if test := cmp.Or(newer[m.name], c[m.name]); test != "" {
			lines = append(lines, fmt.Sprintln(m.name, test))
		}
	}
	slices.Sort(lines)
	return os.WriteFile(filepath.Join(root, catchersFile), []byte(strings.Join(lines, "")), 0o644)
}
