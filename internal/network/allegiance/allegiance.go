// Package allegiance remembers which cluster a node has been in, so that `tutti init` founds no second, empty one on it.
// Its records are files in the user's state directory, which outlives any data directory.
// See journal/remembering-the-cluster.md.
package allegiance

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/brightgate/tutti/internal/base/durable"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// ErrDamaged means that there is a record, but not of which cluster.
var ErrDamaged = errors.New("does not begin with a cluster's name")

// A Record is the path of a file that has a cluster's id, and then a line that says whose it is.
type Record struct{ path, owner string }

func (r Record) String() string { return r.path }

// OfNode returns the record of whichever node has its data directory at a path. Links are
// not followed, since they may lead elsewhere once a volume is missing.
func OfNode(data string) (Record, error) {
	data, err := filepath.Abs(data)
	if err != nil {
		return Record{}, err
	}
	dir, err := stateDir()
	return Record{filepath.Join(dir, "nodes", fileName(data)), data}, err
}

func stateDir() (string, error) {
	if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "tutti"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "tutti"), err
}

func fileName(key string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(key))) }

// Read returns zero if no cluster has been recorded.
func (r Record) Read() (meta.ClusterID, error) {
	text, err := os.ReadFile(r.path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	line, _, _ := strings.Cut(string(text), "\n")
	name, err := meta.ParseName(line)
	if err != nil {
		return 0, fmt.Errorf("%s %w", r, ErrDamaged)
	}
	return name.Cluster, nil
}

// Write records a cluster, atomically and durably.
func (r Record) Write(id meta.ClusterID) error {
	if known, _ := r.Read(); known == id {
		return nil
	}
	dir := filepath.Dir(r.path)
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, "draft")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = fmt.Fprintf(f, "%s\n%s\n", id, r.owner)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(f.Name(), r.path), durable.SyncDir(dir))
}
