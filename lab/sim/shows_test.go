package sim

import "testing"

func TestShowSeeds(t *testing.T) {
	playSeeds(t, RunShows, "TraceShows", 60, []string{"import ends: <nil>", "delete ends: <nil>", "late order", "job abandoned", "basket on a show", "job waits for a basket",
		"read of half a show", "lookup of half a show", "scan of half a show", "script of half a show", "snapshot of a show",
		"open ends: <nil>", "delete ends: another command has worked", "delete ends: the same job has been done"})
}

func TestShowLossSeeds(t *testing.T) {
	playSeeds(t, RunShowLosses, "TraceShowLosses", 100, []string{"show stays closed", "show changed after a loss",
		"import ends: lost data has been given u", "delete ends: lost data has been given u"})
}

func TestTraceShowLosses(t *testing.T) { replay(t, RunShowLosses) }

func TestTraceShows(t *testing.T) { replay(t, RunShows) }
