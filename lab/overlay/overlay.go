// Package overlay builds Tutti with some of its source changed, and leaves the files as they are.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// Edit replaces the one place in a directory that has the given code. Spacing and
// files do not matter, so that an edit outlasts changes around it.
type Edit struct{ Dir, From, To string }

// Write writes the changed files and their index into dir, and returns the index's path, for go build -overlay.
func Write(root, dir string, edits []Edit) (string, error) {
	changed, err := Apply(root, edits)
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

// Apply returns the new source of each file that the edits change.
func Apply(root string, edits []Edit) (map[string]string, error) {
	changed := map[string]string{}
	for _, e := range edits {
		paths, err := filepath.Glob(filepath.Join(root, e.Dir, "*.go"))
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
				changed[path], places = pattern.ReplaceAllLiteralString(source, e.To), places+n
			}
		}
		if places != 1 {
			return nil, fmt.Errorf("package %s has %q in %d places, not one: update that edit", e.Dir, e.From, places)
		}
	}
	return changed, nil
}

func (e Edit) pattern() *regexp.Regexp {
	const gap = `(?:\s|//[^\n]*\n)*`
	tokens := regexp.MustCompile(`\w+|\S`).FindAllString(e.From, -1)
	for i, token := range tokens {
		tokens[i] = regexp.QuoteMeta(token)
	}
	return regexp.MustCompile(strings.Join(tokens, gap))
}
