package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

// The node is down for no time at all, so the hold may be only about a second late.
func TestLimitARebootLosesTheTimeForWhichTheDiskWasStalled(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, calm(1, 1), func(s *story) {
		s.settle()
		s.require(s.exchange("SET b held PX 6000").reply == "+OK\r\n", "the story needs a hold")
		due, n := s.now+6*time.Second, s.nodes[0]
		n.stalledUntil = s.now + 5*time.Second
		s.pass(5*time.Second - ms)
		reboot(n)
		s.ledger(0).timed = false // Otherwise checkLoss ends the story before a client has seen the loss.
		s.pass(due + 3*time.Second - s.now)
		if late := s.now - due; s.exchange("EXISTS b").reply == ":1\r\n" {
			failure = fmt.Errorf("the hold is there %v after its time", late)
		}
	})
	knownbug.Limit(t, failure)
}
