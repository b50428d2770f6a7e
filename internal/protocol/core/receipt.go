package core

import (
	"iter"
	"math/bits"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A lane gives each write that it sends a ticket, which no other write of that boot has. Tickets come in books.
const bookTickets = 64

// A Receipt stands for the acknowledgements of up to a book of writes, in any ensembles. For each, it says what an
// ensemble.AckMessage would that is Proven, and repeats the write's own view, epoch, round and seq. It says
// nothing of any other write, so receipts may be lost, repeated or reordered like the rest.
type Receipt struct {
	// Leader is the boot that gave out the tickets.
	Leader quorum.Boot
	Book   uint64
	// Tickets has a bit for each of the book's that is acknowledged.
	Tickets uint64
	// Generation is the support that bound each peer as it acknowledged (F5).
	Generation lease.Generation
}

// Append encodes r as a payload.
func (r *Receipt) Append(b []byte) []byte {
	b = codec.AppendFixed(codec.AppendUint(codec.AppendFixed(append(b, tagReceipt), r.Leader), r.Book), r.Tickets)
	return codec.AppendUint(codec.AppendFixed(b, r.Generation.Boot), r.Generation.Count)
}

func (r *Receipt) read(in *codec.Reader) {
	r.Leader, r.Book, r.Tickets = quorum.Boot(in.Fixed()), in.Uint(), in.Fixed()
	r.Generation = lease.Generation{Boot: quorum.Boot(in.Fixed()), Count: in.Uint()}
	in.Require(r.Tickets != 0)
}

// absorb makes r stand for another receipt too, if they differ only in their tickets.
func (r *Receipt) absorb(other *Receipt) bool {
	alike := r.Book == other.Book && r.Leader == other.Leader && r.Generation == other.Generation
	if alike {
		r.Tickets |= other.Tickets
	}
	return alike
}

// ones yields the places of the bits that are set, lowest first.
func ones(set uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; set != 0 && yield(bits.TrailingZeros64(set)); set &= set - 1 {
		}
	}
}
