package lint

import (
	"go/ast"
	"slices"
	"strings"
	"testing"
)

func TestImportRules(t *testing.T) {
	packages := release(t)
	for _, rule := range []struct {
		from      string
		forbidden func(pkg string) bool
	}{
		{"internal/base", func(pkg string) bool { return !within(pkg, "internal/base") }},
		{"internal/protocol", func(pkg string) bool { return !within(pkg, deciding...) }},
		{"cmd", func(pkg string) bool { return within(pkg, "lab") }},
		{"client", func(pkg string) bool { return within(pkg, "lab") }},
		{"internal", func(pkg string) bool { return within(pkg, "lab") }},
		{"internal/redis/gateway", func(pkg string) bool { return within(pkg, "internal/node", "internal/store") }},
		{"internal/redis/resp", func(pkg string) bool { return within(pkg, "internal/redis/gateway") }},
	} {
		checked := 0
		for pkg := range packages {
			if !within(pkg, rule.from) {
				continue
			}
			checked++
			if route := routeTo(packages, pkg, rule.forbidden, map[string]bool{}); route != nil {
				t.Errorf("%s may not reach %s: %s", rule.from, route[len(route)-1], strings.Join(route, " imports "))
			}
		}
		if checked == 0 {
			t.Errorf("there is no package in %s", rule.from)
		}
	}
}

// routeTo returns a chain of imports from a package to a wanted one, or nil.
func routeTo(packages map[string][]*ast.File, from string, wanted func(string) bool, seen map[string]bool) []string {
	if wanted(from) {
		return []string{from}
	}
	seen[from] = true
	ours, _ := imports(packages[from])
	for _, next := range ours {
		if seen[next] {
			continue
		}
		if route := routeTo(packages, next, wanted, seen); route != nil {
			return slices.Insert(route, 0, from)
		}
	}
	return nil
}
