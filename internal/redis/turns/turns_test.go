package turns

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
)

func TestScriptsDoNotMakeUpForAPauseOfTheNode(t *testing.T) {
	for closed, want := range map[time.Duration]time.Duration{10 * time.Millisecond: 10 * time.Millisecond, 8 * time.Second: longestRespite} {
		synctest.Test(t, func(t *testing.T) {
			gate := (&Turnstiles{ledger: fair.NewLedger()}).Of(0)
			gate.CloseGate()
			time.Sleep(closed)
			gate.OpenGate()
			opened := time.Now()
			gate.CloseGate()
			if waited := time.Since(opened); waited != want {
				t.Errorf("after the gate was closed for %v, the next script waited %v", closed, waited)
			}
		})
	}
}
