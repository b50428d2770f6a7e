package quorum

import (
	"cmp"
	"fmt"

	"github.com/brightgate/tutti/internal/base/codec"
)

// NodeID identifies a data directory, and so one node for its whole life. It is random,
// and zero means nobody.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Boot identifies one run of a node's process. It is random, because a counter would
// repeat itself on an old disk; so boots can be told apart but not ordered. Zero means none.
type Boot uint64

// EnsembleID numbers the ensembles that hold clients' keys from zero.
type EnsembleID int32

// Root is the ensemble whose keys are the cluster's metadata.
const Root EnsembleID = -1

// Epoch names one attempt to lead an ensemble. The boot makes it unique even when a node
// comes back with an old disk and picks the same number again (F7).
type Epoch struct {
	Number uint64
	Node   NodeID
	Boot   Boot
}

// IsZero reports whether e comes before every real epoch.
func (e Epoch) IsZero() bool { return e == Epoch{} }

// Less orders epochs totally.
func (e Epoch) Less(o Epoch) bool {
	return cmp.Or(cmp.Compare(e.Number, o.Number), cmp.Compare(e.Node, o.Node), cmp.Compare(e.Boot, o.Boot)) < 0
}

func (e Epoch) String() string {
	return fmt.Sprintf("e%d.%x.%x", e.Number, uint64(e.Node), uint16(e.Boot))
}

// Append encodes e.
func (e Epoch) Append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendFixed(codec.AppendUint(b, e.Number), e.Node), e.Boot)
}

// ReadEpoch decodes what Epoch.Append wrote.
func ReadEpoch(r *codec.Reader) Epoch {
	return Epoch{Number: r.Uint(), Node: NodeID(r.Fixed()), Boot: Boot(r.Fixed())}
}
