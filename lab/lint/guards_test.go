package lint

import (
	"regexp"
	"slices"
	"testing"
)

// testNames returns those of the tests in all modules, whatever their tags.
func testNames(t *testing.T) map[string]bool {
	names, declared := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	for _, text := range filesEndingIn(t, "_test.go") {
		for _, found := range declared.FindAllStringSubmatch(text, -1) {
			names[found[1]] = true
		}
	}
	return names
}

func TestEveryGuardOfAPromiseExists(t *testing.T) {
	exists := testNames(t)
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(pages(t)["lab/audit/guards.md"], -1) {
		if !exists[name] {
			t.Errorf("lab/audit/guards.md names %s, which is gone", name)
		}
	}
}

func TestTheAssumptionsAndTheirTestsAgree(t *testing.T) {
	exists, limit := testNames(t), regexp.MustCompile(`\bTestLimit[A-Z]\w+`)
	named := limit.FindAllString(pages(t)["docs/guarantees.md"], -1)
	for _, name := range named {
		if !exists[name] {
			t.Errorf("docs/guarantees.md names %s, which is gone", name)
		}
	}
	for name := range exists {
		if limit.MatchString(name) && !slices.Contains(named, name) {
			t.Errorf("no assumption in docs/guarantees.md names %s", name)
		}
	}
}
