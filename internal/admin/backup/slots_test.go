package backup

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
)

// Releases before 0.5.0 would take a guard for part of a version, and refuse a format above three.
func TestEveryBackupHasAFormatThatEarlierReleasesRefuse(t *testing.T) {
	for _, closed := range []slot.Runs{nil, {{0, 9}}} {
		dir := t.TempDir()
		f, err := claim(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if err := (&Manifest{Closed: closed}).write(dir, f); err != nil {
			t.Fatal(err)
		}
		if m, err := readManifest(dir); err != nil || m.Format <= 3 {
			t.Errorf("%+v, %v", m, err)
		}
	}
}
