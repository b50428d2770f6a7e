package fair

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/brightgate/tutti/lab/knownbug"
)

// Nothing tells apart programs that share an address and a password, except the sizes of their requests.

func TestKnownS4GreedOverManyConnectionsMakesAnotherProgramPay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, each = 300, 100
		p := NewLedger().NewPool(connections*each, 0)
		crowd(p, ann, connections, each)
		var failure error
		if modest := newHolder(p, ann); !modest.hold(2 * each) {
			failure = errors.New("a program that asks for a 150th of what another holds is refused")
		}
		knownbug.Expect(t, "S4", failure)
	})
}

func TestKnownS9ALongPipelineAtAFloodsAddressWaitsAsTheFloodDoes(t *testing.T) {
	const crowd = 1000
	var failure error
	if rounds := roundsUntilTurn(crowd, ann, 2*shortRound); rounds > crowd/2 {
		failure = fmt.Errorf("it waited for %d of the flood's turns", rounds)
	}
	knownbug.Expect(t, "S9", failure)
}
