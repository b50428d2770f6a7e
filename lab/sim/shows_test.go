package sim

import "testing"

func TestShowSeeds(t *testing.T) {
	playSeeds(t, RunShows, "TraceShows", 60, []string{"import ends: <nil>", "delete ends: <nil>", "late order", "job abandoned", "basket on a show", "job waits for a basket",
		"read of half a show", "lookup of half a show", "scan of half a show", "script of half a show", "snapshot of a show"})
}

func TestTraceShows(t *testing.T) { replay(t, RunShows) }
