package lint

import (
	"regexp"
	"testing"
)

// The image is built from nothing, and its pods cannot write to it.
func TestTheImageHasWhatImportAndExportNeed(t *testing.T) {
	for file, needs := range map[string]string{
		"deploy/Dockerfile":            `(?s)FROM scratch.*\nCOPY [^\n]*--chown=65532\S* \S+ /tmp\n`,
		"deploy/kubernetes/nodes.yaml": `mountPath: /tmp}`,
		"cmd/tutti/main.go":            `_ "time/tzdata"`,
	} {
		if !regexp.MustCompile(needs).MatchString(filesEndingIn(t, file)[file]) {
			t.Errorf("%s lacks %s", file, needs)
		}
	}
}
