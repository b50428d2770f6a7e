package backup

import "testing"

func TestOnlyABackupOfClosedSlotsHasFormatThree(t *testing.T) {
	for want, closed := range map[int]Slots{2: nil, 3: {{0, 9}}} {
		dir := t.TempDir()
		f, err := claim(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if err := (&Manifest{Closed: closed}).write(dir, f); err != nil {
			t.Fatal(err)
		}
		if m, err := readManifest(dir); err != nil || m.Format != want {
			t.Errorf("%+v, %v", m, err)
		}
	}
}
