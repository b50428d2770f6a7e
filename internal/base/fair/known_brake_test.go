package fair

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// It opens with a backlog beside a larger sale, and then wants no more than the node can take.
func TestKnownL24ASaleThatOnlyWritesStaysSlowedAfterItsOpening(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		sale := n.sell(ClientID{User: "other"}, 30_000, 0)
		sale.wanted.Add(30_000)
		sale.rate()
		var failure error
		if rate := sale.rate(); rate < 15_000 {
			failure = fmt.Errorf("it makes %d of its 30,000 writes a second", rate)
		}
		knownbug.Expect(t, "L24", failure)
	})
}

func TestKnownL26AFloodThatAlsoReadsIsNotSlowed(t *testing.T) {
	inModel(t, func(t *testing.T, n *model) {
		n.busySale()
		bots := n.connect(annsNeighbour, 6)
		bots.closed.Store(true)
		bots.wanted.Store(2000)
		var failure error
		if rate := bots.rate(); rate > modelPeak/20 {
			failure = fmt.Errorf("it makes %d writes a second beside a busy sale", rate)
		}
		knownbug.Expect(t, "L26", failure)
	})
}
