package table

// Kind says what an entry is. Only a Plain entry's value is a client's string. The others hold records that only a
// Txn reads and writes. Whatever digests, saves, repairs or moves entries carries their kinds, and needs to know no more.
type Kind uint8

const (
	Plain Kind = iota
	// Saved is the reply of a request that names itself, or the decision of one that spans slots.
	Saved
	// Pooled is a pool, a claim, a part of a pool's sums, or a hold that reserves room.
	Pooled
	// Marked is a key that an undecided request checks or will change, together with what the key holds meanwhile.
	Marked

	kindMask = 3
)

// The guard and the kind lie above every version, so an entry that has neither is encoded and digested as in every release.
const guardedBit, kindShift = 1 << 53, 54

func withFlags(version Seq, kind Kind, guarded bool) uint64 {
	n := uint64(version) | uint64(kind)<<kindShift
	if guarded {
		n |= guardedBit
	}
	return n
}

func (e *Entry) versionAndFlags() uint64 { return withFlags(e.Version, e.Kind, e.Guarded) }

func (e *Entry) setVersionAndFlags(n uint64) {
	e.Version, e.Kind, e.Guarded = Seq(n&^(kindMask<<kindShift|guardedBit)), Kind(n>>kindShift&kindMask), n&guardedBit != 0
}
