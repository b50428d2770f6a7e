package command

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestLimitAHoldAcrossSlotsEndsInParts(t *testing.T) {
	l := newLeader(t)
	s := l.upTo(basket.PrepareCommand, l.begin("CAS.DO r SET a held PX 1000 SET b held PX 1000", 1))
	first := s.takeStep(0)
	s.hear(first, l.serve(first))
	l.expect("wait 100ms")
	l.upTo("", s)
	l.expect("wait 950ms")
	var failure error
	if seen := l.say("MGET a b"); seen != "held held" && seen != "_ _" {
		failure = fmt.Errorf("MGET gives %s", seen)
	}
	knownbug.Limit(t, failure)
}
