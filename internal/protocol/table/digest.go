package table

import (
	"encoding/binary"

	"github.com/dchest/siphash"
	"github.com/minio/highwayhash"
)

// Hasher computes the hashes of keys and the digests of entries, under a cluster's secret. Both
// are pseudorandom functions: somebody who chooses names and values, but lacks the secret, can
// neither crowd one bucket nor make two states look equal. All the peers of an ensemble must use
// the same Hasher. The zero Hasher has no secret, and serves only as a checksum.
type Hasher struct {
	// SCAN's order reveals the top bits of the keys' hashes, so digests have a key of their own.
	names, digests sipKey
}

type sipKey struct{ k0, k1 uint64 }

func (k sipKey) hash(b []byte) uint64 { return siphash.Hash(k.k0, k.k1, b) }

// NewHasher returns the Hasher for a secret, which must be random.
func NewHasher(secret [32]byte) Hasher {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(secret[8*i:]) }
	return Hasher{names: sipKey{word(0), word(1)}, digests: sipKey{word(2), word(3)}}
}

// Hash places a key in its bucket.
func (h Hasher) Hash(key []byte) uint64 { return h.names.hash(key) }

// hashOnce returns the hash of a change's key, and leaves it with the change.
func (h *Hasher) hashOnce(change *Entry) uint64 {
	if change.hash == 0 {
		change.hash = h.Hash(change.Key)
	}
	return change.hash
}

// Bucket returns the bucket of a key at the given depth.
func (h Hasher) Bucket(depth Depth, key []byte) int { return int(h.Hash(key) >> (64 - depth)) }

// Digest summarises a set of entries: it is the sum of their digests, so it can be kept up
// to date write by write. Equal digests are taken to mean equal sets.
type Digest uint64

// Digest returns the digest of the set that holds only e.
func (h Hasher) Digest(e Entry) Digest { return h.digest(&e, h.Hash(e.Key)) }

// shortValueBytes is about where HighwayHash, which is slow to start, overtakes SipHash.
const shortValueBytes = 192

func (h *Hasher) digest(e *Entry, keyHash uint64) Digest {
	return h.digestOf(keyHash, e.versionAndFlags(), e.Expiry, e.Value)
}

func (r record) digest(h *Hasher, keyHash uint64) Digest {
	head := r.head()
	return h.digestOf(keyHash, withFlags(r.version(), head.kind(), head.guarded()), r.timer(), r[head.valueAt():head.end()])
}

// digestOf hashes the key's hash, the version with its flags, the expiry, and then the value if it is short, or else
// a hash of the value. One byte says which, so that no two entries give the same input.
func (h *Hasher) digestOf(keyHash, versionAndFlags uint64, expiry Timer, value []byte) Digest {
	const shortValue, longValue = 0, 1
	var room [3*8 + 1 + shortValueBytes]byte
	b := binary.LittleEndian.AppendUint64(room[:0], keyHash)
	b = binary.LittleEndian.AppendUint64(b, versionAndFlags)
	b = binary.LittleEndian.AppendUint64(b, uint64(expiry))
	if len(value) <= shortValueBytes {
		b = append(append(b, shortValue), value...)
	} else {
		b = binary.LittleEndian.AppendUint64(append(b, longValue), h.hashLongValue(value))
	}
	return Digest(h.digests.hash(b))
}

func (h Hasher) hashLongValue(value []byte) uint64 {
	// No entry's input is one byte long, so this key is unrelated to every digest.
	var key [highwayhash.Size]byte
	for i := range len(key) / 8 {
		binary.LittleEndian.PutUint64(key[8*i:], h.digests.hash([]byte{byte(i)}))
	}
	return highwayhash.Sum64(value, key[:])
}

// Depth says how finely keys are split for comparison: into 2^Depth buckets, by the top
// bits of their hashes.
type Depth uint8

// MaxDepth is the depth of the buckets that a Scan's cursor counts.
const MaxDepth Depth = 16

// Buckets returns the number of buckets at this depth.
func (d Depth) Buckets() int { return 1 << d }
