package kv

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Hash places a key in its bucket. It is part of the wire format.
func Hash(key []byte) uint64 { return xxh3.Hash(key) }

// Digest summarises a set of entries: it is the sum of their hashes, so it can be kept up
// to date write by write. Equal digests are taken to mean equal sets.
type Digest uint64

// Digest returns the digest of the set that holds only e.
func (e Entry) Digest() Digest { return e.digest(Hash(e.Key)) }

func (e Entry) digest(keyHash uint64) Digest {
	const odd = 0x9e3779b97f4a7c15
	seed := (keyHash^uint64(e.Version))*odd ^ bits.RotateLeft64(uint64(e.Expiry)*odd, 32)
	return Digest(xxh3.HashSeed(e.Value, seed))
}

// Depth says how finely keys are split for comparison: into 2^Depth buckets, by the top
// bits of their hashes.
type Depth uint8

// MaxDepth keeps a table's digests within 512 KiB.
const MaxDepth Depth = 16

// Buckets returns the number of buckets at this depth.
func (d Depth) Buckets() int { return 1 << d }

// Bucket returns the bucket of a key.
func (d Depth) Bucket(key []byte) int { return int(Hash(key) >> (64 - d)) }
