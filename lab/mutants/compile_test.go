package main

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/brightgate/tutti/lab/overlay"
)

// A listedPackage is what `go list` says of one.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// A compiler checks the types of packages whose source has been changed, which is much quicker than building them.
type compiler struct {
	files    *token.FileSet
	packages []listedPackage
	importer types.Importer
	parsed   map[string]*ast.File
}

func newCompiler(t *testing.T, root string) *compiler {
	list := exec.Command("go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", "./client/...", "./internal/...")
	list.Dir, list.Stderr = root, os.Stderr
	out, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	c, exports := &compiler{files: token.NewFileSet(), parsed: map[string]*ast.File{}}, map[string]string{}
	for d := json.NewDecoder(bytes.NewReader(out)); d.More(); {
		var p listedPackage
		if err := d.Decode(&p); err != nil {
			t.Fatal(err)
		}
		c.packages, exports[p.ImportPath] = append(c.packages, p), p.Export
	}
	c.importer = importer.ForCompiler(c.files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
	return c
}

// check returns the first error in the packages of some changed files, given by their paths.
func (c *compiler) check(changed map[string]string) error {
	for _, p := range c.packages {
		if !slices.ContainsFunc(slices.Collect(maps.Keys(changed)), func(path string) bool { return filepath.Dir(path) == p.Dir }) {
			continue
		}
		files := make([]*ast.File, len(p.GoFiles))
		for i, name := range p.GoFiles {
			var err error
			if files[i], err = c.parse(filepath.Join(p.Dir, name), changed); err != nil {
				return err
			}
		}
		if _, err := (&types.Config{Importer: c.importer}).Check(p.ImportPath, c.files, files, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *compiler) parse(path string, changed map[string]string) (_ *ast.File, err error) {
	if source, ok := changed[path]; ok {
		return parser.ParseFile(c.files, path, source, parser.SkipObjectResolution)
	}
	if c.parsed[path] == nil {
		c.parsed[path], err = parser.ParseFile(c.files, path, nil, parser.SkipObjectResolution)
	}
	return c.parsed[path], err
}

func TestEveryBugStillAppliesAndCompiles(t *testing.T) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	c := newCompiler(t, root)
	for _, m := range catalog {
		changed, err := overlay.Apply(root, m.changes())
		if err == nil {
			err = c.check(changed)
		}
		if err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
