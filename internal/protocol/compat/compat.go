// Package compat lets two releases share a cluster. One number, the cluster's version, stands for all that nodes store
// and send to each other, and a release knows a range of them. See journal/rolling-upgrades.md.
package compat

import (
	"errors"
	"fmt"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Version names a set of formats. Each has all those of the one before it, so bytes say by themselves which format they have.
type Version uint8

// Base is the version of release 0.5. No node shares a cluster with an older release, which is left by one planned stop.
// So the data of versions 1 and 2 counts as this one's from the moment that it is opened.
const Base Version = 3

// V4 is the version of release 0.6.
const V4 Version = 4

// Release is the versions at which this program can run. CONTRIBUTING.md says how to add one.
var Release = Range{Oldest: 3, Newest: 4}

// ErrRelease means that only another release will do.
var ErrRelease = errors.New("wrong release")

// Range is the versions at which some release can run. The zero Range is that of one that names none.
type Range struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

func (r Range) String() string {
	switch r.Newest {
	case 0:
		return "no cluster version"
	case r.Oldest:
		return fmt.Sprintf("cluster version %d", r.Newest)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Oldest, r.Newest)
}

// Overlaps reports whether two releases have a version in common.
func (r Range) Overlaps(other Range) bool {
	return r.Oldest <= other.Newest && other.Oldest <= r.Newest
}

// Check returns ErrRelease, and what to do, unless the range has v.
func (r Range) Check(v Version) error {
	switch {
	case v > r.Newest:
		return fmt.Errorf("%w: the cluster has gone on to version %d, from which there is no way back, and this release knows %v. Install the release that the cluster runs",
			ErrRelease, v, r)
	case v < r.Oldest:
		return fmt.Errorf("%w: this one knows %v, and not version %d. First run a release that knows both %[3]d and %d, and with that one `tutti upgrade finalize`",
			ErrRelease, r, v, r.Oldest)
	}
	return nil
}

// Standing is where one node is in an upgrade.
type Standing struct {
	// Range is that of the release that it runs.
	Range
	// Stamp is the version that a release must know to open its data directory.
	Stamp Version `json:"stamp"`
}

// Append encodes s.
func (s Standing) Append(b []byte) []byte {
	return append(b, byte(s.Oldest), byte(s.Newest), byte(s.Stamp))
}

// ReadStanding decodes what Standing.Append wrote.
func ReadStanding(r *codec.Reader) Standing {
	return Standing{Range{Version(r.Byte()), Version(r.Byte())}, Version(r.Byte())}
}
