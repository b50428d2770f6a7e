package lint

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link     = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading  = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	code     = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	notInURL = regexp.MustCompile(`[^\pL\pN _-]`)
	// A commit's id has a digit and a letter, which no word and no number has.
	commitID  = regexp.MustCompile(`\b[0-9a-f]{7}\b`)
	bugNumber = regexp.MustCompile(`\b[WSRTUA][0-9]{1,2}\b`)
)

// pages returns the text of every Markdown file, by its path from the root.
func pages(t *testing.T) map[string]string { return filesEndingIn(t, ".md") }

func filesEndingIn(t *testing.T, suffix string) map[string]string {
	t.Helper()
	all := map[string]string{}
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() && slices.Contains([]string{".git", "node_modules", "out", "testdata"}, d.Name()) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		text, err := os.ReadFile(filepath.Join(root, path))
		all[path] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// The journal says what was true when it was written, so its links may have died since.
func TestNoLinkIsDead(t *testing.T) {
	all := pages(t)
	for path, text := range all {
		if within(path, "journal") && path != "journal/README.md" {
			continue
		}
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(text, ""), -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(match[1], "#")
			target := path
			if file != "" {
				target = filepath.ToSlash(filepath.Join(filepath.Dir(path), file))
			}
			if _, err := os.Stat(filepath.Join(root, target)); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, match[1])
			} else if anchor != "" && !slices.Contains(anchors(all[target]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", path, match[1])
			}
		}
	}
}

func anchors(text string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		all = append(all, strings.ReplaceAll(notInURL.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

// knownIssues heads the last part of the README, which is as long as it must be.
const knownIssues = "\n## Known issues\n"

// manual returns the pages that describe the product, without the known issues.
func manual(t *testing.T) map[string]string {
	all := map[string]string{}
	for path, text := range pages(t) {
		if within(path, "docs") || path == "README.md" || path == "CONTRIBUTING.md" {
			all[path], _, _ = strings.Cut(text, knownIssues)
		}
	}
	return all
}

// History belongs in the journal, and bugs in the known issues. Results may say in one line what was measured.
func TestTheManualKeepsNoDiary(t *testing.T) {
	for path, text := range manual(t) {
		for i, line := range strings.Split(link.ReplaceAllString(text, "]"), "\n") {
			for _, id := range commitID.FindAllString(line, -1) {
				if strings.ContainsAny(id, "abcdef") && strings.ContainsAny(id, "0123456789") && !strings.HasPrefix(line, "Measured at ") {
					t.Errorf("%s:%d names the commit %s", path, i+1, id)
				}
			}
			for _, number := range bugNumber.FindAllString(line, -1) {
				t.Errorf("%s:%d names the bug %s", path, i+1, number)
			}
		}
	}
}

// The architecture names code as `directory/file.go` or as `package.Name.method`.
func TestTheArchitectureNamesCodeThatExists(t *testing.T) {
	known := map[string]bool{} // each file and each word in one, after the name of its directory
	word := regexp.MustCompile(`\w+`)
	for path, text := range filesEndingIn(t, ".go") {
		if strings.HasSuffix(path, "_test.go") || !within(path, "internal") && !within(path, "client") {
			continue
		}
		dir := filepath.Base(filepath.Dir(path))
		known[dir+"/"+filepath.Base(path)] = true
		for _, w := range word.FindAllString(text, -1) {
			known[dir+"."+w] = true
		}
	}
	page := pages(t)["docs/architecture.md"]
	for _, match := range regexp.MustCompile("`(\\w+/\\w+\\.go)`").FindAllStringSubmatch(page, -1) {
		if !known[match[1]] {
			t.Errorf("docs/architecture.md names the file %s, which does not exist", match[1])
		}
	}
	for _, match := range regexp.MustCompile("`([a-z]+)\\.([\\w.]+)`").FindAllStringSubmatch(page, -1) {
		for name := range strings.SplitSeq(match[2], ".") {
			if !known[match[1]+"."+name] {
				t.Errorf("docs/architecture.md names %s, but that package has no %s", match[0], name)
			}
		}
	}
}
