package lint

import (
	"regexp"
	"strings"
	"testing"
)

const issueNumber = `[A-Z][0-9]+`

func TestTheKnownIssuesAndTheirTestsAgree(t *testing.T) {
	_, list, _ := strings.Cut(pages(t)["README.md"], knownIssues)
	numbers := regexp.MustCompile(`^` + issueNumber + `(, ` + issueNumber + `)*$`)
	// claimed has the issues that are said to have a test.
	claimed := map[string]bool{}
	for _, row := range regexp.MustCompile(`(?m)^\| ([^|]+) \| (.*)$`).FindAllStringSubmatch(list, -1) {
		if !numbers.MatchString(row[1]) {
			t.Errorf("a known issue begins with %q, and not with its numbers", row[1])
		} else if !strings.HasSuffix(row[2], "No test. |") {
			for number := range strings.SplitSeq(row[1], ", ") {
				claimed[number] = true
			}
		}
	}
	shown, known := map[string]bool{}, regexp.MustCompile(`^TestKnown(`+issueNumber+`)?`)
	for name := range testNames(t) {
		if found := known.FindStringSubmatch(name); found != nil {
			if shown[found[1]] = true; !claimed[found[1]] {
				t.Errorf("the README's known issues have no line for %s, or say that it has no test", name)
			}
		}
	}
	for number := range claimed {
		if !shown[number] {
			t.Errorf(`no test begins with TestKnown%s: remove its line from the README if it is fixed, or else end that with "No test."`, number)
		}
	}
}
