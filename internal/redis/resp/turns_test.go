package resp

import (
	"testing"
	"testing/synctest"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/budget"
)

func TestAPipelineKeepsItsTurnBetweenScriptsAndNeverWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const incr = `EVAL "return redis.call('incr', KEYS[1])" 1 a`
		f := &fixture{t: t, node: newFakeNode()}
		f.Server = NewServer(Config{Backend: f.node})
		defer f.Shutdown(t.Context())
		pipeline, rival := f.dialFrom(1), f.dialFrom(1)
		defer pipeline.Close()
		defer rival.Close()
		pipeline.script(incr + " => 1")
		synctest.Wait() // Another goroutine may send that reply before the connection has ended its batch.

		// Both queue for the turn, the pipeline first.
		turn, holder := f.turnstileOf(slot.Of("a")).Turn, f.Ledger.Open(fair.ClientID{}, nil)
		if !turn.TryEnter(holder, budget.TurnCost) {
			t.Fatal("an idle connection has kept its turn")
		}
		pipeline.send(incr, incr, incr)
		synctest.Wait()
		rival.send(incr)
		synctest.Wait()
		turn.Leave(holder, budget.TurnCost, budget.TurnCost)
		// The pipeline's client has yet to take its replies.
		rival.expect("5")
		pipeline.expect("2", "3", "4")
	})
}
