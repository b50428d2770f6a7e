package allegiance

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

func TestAClusterIsUnusedOnlyByTheWordOfEveryFounderSinceItsBoot(t *testing.T) {
	first, second, foreign := Unused{1, 0, 2}, Unused{1, 1, 2}, Unused{2, 1, 2}
	if NeverUsed(1, []Unused{first, first, foreign, {}}) || !NeverUsed(1, []Unused{first, foreign, second}) {
		t.Error("the founders are miscounted")
	}
	record := Record{path: filepath.Join(t.TempDir(), "record"), owner: t.TempDir()}
	if err := record.NoteUnused(first); err != nil || record.Unused() != first {
		t.Fatal("the word was not kept:", err)
	}
	text, _ := json.Marshal(unusedFile{first, "an earlier boot"})
	if err := os.WriteFile(record.unusedPath(), text, 0o600); err != nil || record.Unused() != (Unused{}) {
		t.Error("the word has outlasted a boot:", err)
	}
}

func recordOf(t *testing.T, state, data string) Record {
	t.Setenv("XDG_STATE_HOME", state)
	record, err := OfNode(data)
	if err = errors.Join(err, record.Write(1)); err != nil {
		t.Fatal(err)
	}
	return record
}

func unusedFounder(t *testing.T) (record Record, state, data string) {
	state, data = t.TempDir(), t.TempDir()
	record = recordOf(t, state, data)
	if err := record.NoteUnused(Unused{1, 0, 1}); err != nil || record.Unused().Cluster != 1 {
		t.Fatal("the word was not kept:", err)
	}
	return record, state, data
}

func TestUseTakesTheWordBackUnderAnyPathAndStateDirectory(t *testing.T) {
	founder, _, data := unusedFounder(t)
	if err := recordOf(t, t.TempDir(), data).NoteUsed(); err != nil || founder.Unused() != (Unused{}) {
		t.Error("the word has outlasted use with another state directory:", err)
	}
	for how, lead := range map[string]func(from, to string) error{"link": os.Symlink, "move": os.Rename} {
		founder, state, data := unusedFounder(t)
		err := errors.Join(lead(data, data+how), recordOf(t, state, data+how).NoteUsed())
		if err != nil || founder.Unused() != (Unused{}) {
			t.Errorf("the word has outlasted use after a %s: %v", how, err)
		}
	}
}

// The second run stands for one in a container that has the data directory, but not the founder's home.
func TestKnownW95TheWordOutlastsUseByAProcessThatCannotReachIt(t *testing.T) {
	founder, state, data := unusedFounder(t)
	hidden := state + "hidden"
	if err := errors.Join(os.Rename(state, hidden), recordOf(t, t.TempDir(), data).NoteUsed(), os.Rename(hidden, state)); err != nil {
		t.Fatal(err)
	}
	var failure error
	if NeverUsed(1, []Unused{founder.Unused()}) {
		failure = errors.New("a cluster that has had a client passes for unused")
	}
	knownbug.Expect(t, "W95", failure)
}
