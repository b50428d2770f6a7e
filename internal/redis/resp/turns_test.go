package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
)

func TestScriptsDoNotMakeUpForAPauseOfTheNode(t *testing.T) {
	for closed, want := range map[time.Duration]time.Duration{10 * time.Millisecond: 10 * time.Millisecond, 8 * time.Second: longestRespite} {
		synctest.Test(t, func(t *testing.T) {
			gate := (&turnstiles{ledger: fair.NewLedger()}).of(0)
			gate.closeGate()
			time.Sleep(closed)
			gate.openGate()
			opened := time.Now()
			gate.closeGate()
			if waited := time.Since(opened); waited != want {
				t.Errorf("after the gate was closed for %v, the next script waited %v", closed, waited)
			}
		})
	}
}
