package lint

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/brightgate/tutti/lab/nextrelease"
	"github.com/brightgate/tutti/lab/overlay"
)

func TestTheNextReleaseStillApplies(t *testing.T) {
	if _, err := overlay.Apply(root, nextrelease.Changes); err != nil {
		t.Errorf("lab/nextrelease: %v", err)
	}
}

func TestTheBinaryNamesTheChangelogsNewestRelease(t *testing.T) {
	first := func(file, pattern string) string {
		text, err := os.ReadFile(filepath.Join(root, file))
		found := regexp.MustCompile(pattern).FindSubmatch(text)
		if found == nil {
			t.Fatalf("%s has nothing like %s (%v)", file, pattern, err)
		}
		return string(found[1])
	}
	binary, changelog := first("cmd/tutti/version.go", `const release = "(.*)"`), first("CHANGELOG.md", `(?m)^## (\S+)`)
	if binary != changelog {
		t.Errorf("cmd/tutti/version.go names release %s, and CHANGELOG.md begins with %s", binary, changelog)
	}
}

// After a site's power cut every peer is needed, and the time servers may be out of reach.
func TestTheUnitDoesNotWaitForTheTime(t *testing.T) {
	if unit, err := os.ReadFile(filepath.Join(root, "deploy/tutti.service")); err != nil || bytes.Contains(unit, []byte("time-sync.target")) {
		t.Errorf("with systemd-time-wait-sync, a node would not start without NTP (%v)", err)
	}
}
