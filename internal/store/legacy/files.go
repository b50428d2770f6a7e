// Package legacy reads the stores of 0.1.0 and 0.2.0, which have format 2: an ordered map of bytes in a Pebble
// database, and two logs of the commits since its last checkpoint. Nothing else uses that database.
package legacy

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFormat means that a store is whole, but in a format that this release cannot read.
var ErrFormat = errors.New("the store was written by another release; run that one")

var logNames = []string{"commits-a.log", "commits-b.log"}

// isMarker reports whether a file names Pebble's list of tables. The one that sorts last counts.
func isMarker(name string) bool { return strings.HasPrefix(name, "marker.manifest.") }

// IsCurrent reports whether a directory with these files has a store of format 2 that has not been retired.
func IsCurrent(names []string) bool { return slices.ContainsFunc(names, isMarker) }

// Retire ends the store, in the one step that removes its last marker. Without that, the releases that wrote it
// find a log but no database, and refuse to start.
func Retire(disk vfs.FS, dir string, syncDir func() error) error {
	names, err := disk.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if err == nil && isMarker(name) {
			err = errors.Join(disk.Remove(disk.PathJoin(dir, name)), syncDir())
		}
	}
	return err
}

// Owns reports whether a file is one that only format 2 has.
func Owns(name string) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	return slices.Contains(logNames, name) || name == "table.tmp" || name == "replacement.tmp" || IsBallast(name) ||
		strings.HasSuffix(name, ".sst") || slices.ContainsFunc([]string{"marker.", "MANIFEST-", "OPTIONS-", "temporary."}, hasPrefix)
}

// IsBallast reports whether a file only holds room. The store is whole without it.
func IsBallast(name string) bool { return strings.HasPrefix(name, "BALLAST") }

// BallastBytes returns the room that the ballast among these files holds, on a disk with the given unit.
func BallastBytes(names []string, unit int64) (bytes int64) {
	const largestPiece = 2 << 20
	for _, name := range names {
		if IsBallast(name) {
			bytes += min(unit, largestPiece)
		}
	}
	return bytes
}
