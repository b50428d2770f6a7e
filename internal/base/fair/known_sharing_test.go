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
	const crowd, usual = 1000, 10_000
	l := NewLedger()
	r, busy := l.NewRota(), l.Open(ann, nil)
	r.free = 0
	for turn := range 3 * crowd {
		if turn >= crowd {
			r.passOn()
		}
		r.join(busy.client, usual)
	}
	admitted := r.join(l.Open(ann, nil).client, 2*usual)
	for range crowd / 2 {
		r.passOn()
		r.join(busy.client, usual)
	}
	var failure error
	select {
	case <-admitted:
	default:
		failure = fmt.Errorf("it is still waiting after %d of the flood's turns", crowd/2)
	}
	knownbug.Expect(t, "S9", failure)
}
