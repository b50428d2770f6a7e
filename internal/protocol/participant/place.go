package participant

import (
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/marks"
)

// Place places a part, and the others of its attempt that are in this ensemble, in one write.
func Place(tx *kv.Txn, p basket.Part) basket.Placing {
	placing := basket.Placing{Version: uint64(tx.Version())}
	for _, p.Number = range append([]uint64{p.Number}, p.With...) {
		if (marks.PartsOf(tx)).Place(p.Name()) {
			placing.Numbers = append(placing.Numbers, p.Number)
		}
	}
	return placing
}
