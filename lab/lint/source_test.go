package lint

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const (
	root   = "../.."
	module = "github.com/brightgate/tutti/"
)

// release parses the files that a build without tags has, by their package's folder. It leaves out tests.
func release(t *testing.T) map[string][]*ast.File {
	t.Helper()
	packages := map[string][]*ast.File{}
	for _, top := range []string{"client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, top), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			if built, err := build.Default.MatchFile(filepath.Split(path)); !built {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			folder := strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), root+"/")
			packages[folder] = append(packages[folder], file)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return packages
}

// imports returns what the files import: this module's packages by their folders, others by their paths.
func imports(files []*ast.File) (ours, others []string) {
	for _, file := range files {
		for _, spec := range file.Imports {
			path, _ := strconv.Unquote(spec.Path.Value)
			if folder, ok := strings.CutPrefix(path, module); ok {
				ours = append(ours, folder)
			} else {
				others = append(others, path)
			}
		}
	}
	return ours, others
}

// within reports whether a package is in one of the folders, at any depth.
func within(pkg string, folders ...string) bool {
	for _, folder := range folders {
		if strings.HasPrefix(pkg+"/", folder+"/") {
			return true
		}
	}
	return false
}
