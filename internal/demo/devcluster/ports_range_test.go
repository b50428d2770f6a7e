package devcluster

import "testing"

func TestBlocksLieBelowThePortsOfOutgoingConnections(t *testing.T) {
	for outgoing, end := range map[string]int{"": 32768, "32768\t60999\n": 32768, "16384\t32767\n": 16384} {
		if got := firstBlockPort(outgoing) + blocks*blockPorts; got != end {
			t.Errorf("with %q the blocks end at %d, want %d", outgoing, got, end)
		}
	}
}
