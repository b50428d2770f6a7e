package meta

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
)

// MaxFeeds is how many feeds a cluster may have.
const MaxFeeds = 8

// Feed says which changes are recorded under a name, and how many are kept.
type Feed struct {
	// ID is never used again, even if the name is. No two feeds' leave the same remainder by MaxFeeds.
	ID       uint64
	Name     string
	Prefixes []string
	Keep     time.Duration
	// MaxMemory is what each node reserves for the entries of all its peers.
	MaxMemory int64
	// Generation is the latest that any ensemble had when the feed was added, or zero in a cluster that has been restored.
	Generation uint32
	// Reused is set if a feed of its name has been removed. It needs cluster version 4.
	Reused bool `json:",omitzero"`
}

// MayHaveLostGroups reports whether readers may have had groups of the feed's name that are gone, given its home's generation.
func (f *Feed) MayHaveLostGroups(generation uint32) bool {
	return f.Reused || generation > f.Generation
}

// Covers reports whether the feed records a key.
func (f *Feed) Covers(key []byte) bool {
	return slices.ContainsFunc(f.Prefixes, func(prefix string) bool {
		return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
	})
}

// Feeds is an encoded list of feeds. As a string, it leaves a Cluster comparable.
type Feeds string

// reusedBit shares a number with the generation.
const reusedBit = 1 << 32

// FeedsOf encodes a list.
func FeedsOf(list []Feed) Feeds {
	var b []byte
	for _, f := range list {
		b = codec.AppendUint(codec.AppendBytes(codec.AppendUint(b, f.ID), f.Name), len(f.Prefixes))
		for _, prefix := range f.Prefixes {
			b = codec.AppendBytes(b, prefix)
		}
		generation := uint64(f.Generation)
		if f.Reused {
			generation |= reusedBit
		}
		b = codec.AppendUint(codec.AppendInt(codec.AppendInt(b, f.Keep), f.MaxMemory), generation)
	}
	return Feeds(b)
}

// List decodes the feeds.
func (fs Feeds) List() (list []Feed) {
	for r := codec.NewReader([]byte(fs)); r.More(); {
		f := Feed{ID: r.Uint(), Name: r.Text()}
		for range r.Count(1) {
			f.Prefixes = append(f.Prefixes, r.Text())
		}
		f.Keep, f.MaxMemory = time.Duration(r.Int()), r.Int()
		generation := r.Uint()
		f.Generation, f.Reused = uint32(generation), generation&reusedBit != 0
		list = append(list, f)
	}
	return list
}

// Reserved returns the room that the feeds take on each node, whether they are full or not.
func (fs Feeds) Reserved() (bytes int64) {
	for _, f := range fs.List() {
		bytes += f.MaxMemory
	}
	return bytes
}
