package main

import (
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

var (
	testName = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)
	// Tests with the tag long are left to .ci/long. Those with the tag sample only write test data.
	exempt = regexp.MustCompile(`(?m)^//go:build (long|sample)$`)
)

// declaredTests lists the tests in a source tree, whatever their module or build tag, but for those that
// are exempt. It reads the files itself, since the go command lists only what it would run.
func declaredTests(tree fs.FS) (tests []string, err error) {
	err = fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && (entry.Name() == "node_modules" || entry.Name()[0] == '.') {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, name)
		if err != nil || exempt.Match(source) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ParseComments)
		if err != nil {
			return err
		}
		for _, d := range file.Decls {
			if f, ok := d.(*ast.FuncDecl); ok && f.Recv == nil && f.Name.Name != "TestMain" && testName.MatchString(f.Name.Name) {
				tests = append(tests, path.Dir(name)+" "+f.Name.Name)
			}
		}
		for _, example := range doc.Examples(file) {
			if example.Output != "" {
				tests = append(tests, path.Dir(name)+" Example"+example.Name)
			}
		}
		return nil
	})
	return tests, err
}
