package allegiance

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

func TestAClusterIsUnusedOnlyByTheWordOfEveryFounderSinceItsBoot(t *testing.T) {
	first, second, foreign := Unused{1, 0, 2}, Unused{1, 1, 2}, Unused{2, 1, 2}
	if NeverUsed(1, []Unused{first, first, foreign, {}}) || !NeverUsed(1, []Unused{first, foreign, second}) {
		t.Error("the founders are miscounted")
	}
	record := Record{path: filepath.Join(t.TempDir(), "record")}
	if err := record.NoteUnused(first); err != nil || record.Unused() != first {
		t.Fatal("the word was not kept:", err)
	}
	text, _ := json.Marshal(unusedFile{first, "an earlier boot"})
	if err := os.WriteFile(record.unusedPath(), text, 0o600); err != nil || record.Unused() != (Unused{}) {
		t.Error("the word has outlasted a boot:", err)
	}
}
