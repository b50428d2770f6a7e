package allegiance

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

// Unused is a founder's word that no client has connected to it, and that it has admitted no node.
// If every founder gives it, their cluster has never had a key.
type Unused struct {
	Cluster meta.ClusterID
	// Place tells this founder from the others.
	Place, Founders int
}

// unusedFile counts only until the machine stops, so that its removal needs no sync, for which a client would have to wait.
type unusedFile struct {
	Unused
	Boot string
}

func (r Record) unusedPath() string { return r.path + ".unused" }

// pointerPath is a file in the data directory with the path of the record that has the note. So the note is
// found by whichever process serves from that directory, under any path and with any state directory.
func (r Record) pointerPath() string { return filepath.Join(r.owner, "unused") }

// NoteUnused is for the first start of a founder.
func (r Record) NoteUnused(u Unused) error {
	boot, errBoot := bootID()
	path, errPath := filepath.Abs(r.path)
	if err := errors.Join(errBoot, errPath); err != nil {
		return err
	}
	if err := os.WriteFile(r.pointerPath(), []byte(path), 0o600); err != nil {
		return err
	}
	text, _ := json.Marshal(unusedFile{u, boot})
	return os.WriteFile(r.unusedPath(), text, 0o600)
}

// NoteUsed takes back what NoteUnused has noted of this data directory, if anything.
func (r Record) NoteUsed() error {
	errOwn := removeIfThere(r.unusedPath())
	path, err := os.ReadFile(r.pointerPath())
	if os.IsNotExist(err) {
		return errOwn
	} else if err == nil {
		err = removeIfThere(Record{path: string(path)}.unusedPath())
	}
	return errors.Join(errOwn, err)
}

// removeIfThere looks first, since a read-only file system refuses to remove even what it lacks.
func removeIfThere(path string) error {
	if _, err := os.Stat(path); os.IsNotExist(err) {
		return nil
	}
	return os.Remove(path)
}

// Unused returns what has been noted and still holds, or else zero.
func (r Record) Unused() Unused {
	var file unusedFile
	text, _ := os.ReadFile(r.unusedPath())
	if boot, err := bootID(); err != nil || json.Unmarshal(text, &file) != nil || file.Boot != boot {
		return Unused{}
	}
	return file.Unused
}

// NeverUsed reports whether every founder of a cluster has given its word.
func NeverUsed(id meta.ClusterID, words []Unused) bool {
	places := map[int]bool{}
	for _, word := range words {
		if word.Cluster != id {
			continue
		}
		if places[word.Place] = true; len(places) == word.Founders {
			return true
		}
	}
	return false
}
