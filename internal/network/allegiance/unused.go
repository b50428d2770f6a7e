package allegiance

import (
	"encoding/json"
	"os"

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

// NoteUnused is for the first start of a founder.
func (r Record) NoteUnused(u Unused) error {
	boot, err := bootID()
	if err != nil {
		return err
	}
	text, _ := json.Marshal(unusedFile{u, boot})
	return os.WriteFile(r.unusedPath(), text, 0o600)
}

// NoteUsed takes back what NoteUnused has noted, if anything.
func (r Record) NoteUsed() error {
	if _, err := os.Stat(r.unusedPath()); os.IsNotExist(err) {
		return nil
	}
	return os.Remove(r.unusedPath())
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
