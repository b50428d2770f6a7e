package sim

import "testing"

func TestGateways(t *testing.T) {
	playSeeds(t, RunGateway, "TraceGateway", 5000, []string{"write passed while unread", "caller takes no replies",
		"command insists", "resent write gets its saved reply", "writes go beside each other"})
}

func TestTraceGateway(t *testing.T) { replay(t, RunGateway) }
