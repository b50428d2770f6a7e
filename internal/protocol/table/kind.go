package table

// Kind says what an entry is. Only a Plain entry's value is a client's string. The others hold records that only a
// Txn reads and writes. Whatever digests, saves, repairs or moves entries carries their kinds, and needs to know no more.
type Kind uint8

const (
	Plain Kind = iota
	// Saved is the reply of a request that names itself, or the decision of one that spans slots.
	Saved
	// Pooled is a pool, a claim, or a part of a pool's sums.
	Pooled
	// Marked is a key that an undecided request checks or will change, together with what the key holds meanwhile.
	Marked

	kindMask = 3
)

// kindShift puts a kind above every version, so a plain entry is encoded and digested as it was before there were kinds.
const kindShift = 54

func (k Kind) above(version Seq) uint64 { return uint64(version) | uint64(k)<<kindShift }

func (e *Entry) versionAndKind() uint64 { return e.Kind.above(e.Version) }

func (e *Entry) setVersionAndKind(n uint64) {
	e.Version, e.Kind = Seq(n&^(kindMask<<kindShift)), Kind(n>>kindShift&kindMask)
}
