package sim

import "testing"

func TestGateways(t *testing.T) {
	playSeeds(t, RunGateway, "TraceGateway", 5000, []string{"gateway is paused", "hang-up stops a write", "caller takes no replies",
		"command insists", "stuck write is refused", "key is being loaded", "resent write gets its saved reply", "writers go beside each other"})
}

func TestTraceGateway(t *testing.T) { replay(t, RunGateway) }
