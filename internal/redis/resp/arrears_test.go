package resp

import (
	"testing"
	"time"
)

func TestHoldsMakeWayOnlyWhilePaymentsPileUpBehindThem(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		waits          int
		each, between  time.Duration
		pays, makesWay bool
	}{
		"an overload":              {200, 10 * ms, ms, true, true},
		"a long pipeline of holds": {200, 10 * ms, ms, false, false},
		"bursts":                   {200, 10 * ms, 300 * ms, true, false},
		"a failover":               {2, 1400 * ms, ms, true, false},
	} {
		var a arrears
		now, madeWay := time.Now(), false
		for range c.waits {
			a.waitedForRoom(now, now.Add(c.each))
			now = now.Add(c.each + c.between)
			isFull := func() bool { return true }
			if a.refuses(now, c.pays, isFull) && c.pays {
				t.Errorf("in %s, a payment is refused", name)
			}
			madeWay = a.refuses(now, false, isFull) || madeWay
		}
		if madeWay != c.makesWay {
			t.Errorf("in %s, holds make way: %t", name, madeWay)
		}
	}
}
