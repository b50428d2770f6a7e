package sim

import (
	"io"
	"testing"
)

func TestFedSeeds(t *testing.T) {
	playSeeds(t, RunFed, "TraceFed$", 200, []string{"entry set", "entry deleted", "entry expired", "feed read beside a write",
		"ended key overwritten before its sweep", "reader finds a gap", "entries claimed", "offer cut short", "next page of pending entries"})
}

func TestTraceFed(t *testing.T) { replay(t, RunFed) }

func runFedMarket(n uint64, trace io.Writer) Result { return RunFed(marketSeed(n), trace) }

func TestFedMarkets(t *testing.T) {
	playSeeds(t, runFedMarket, "TraceFedMarket", 60, []string{"entry names its request", "CAS.DO across slots done", "CAS.DO across slots refused", "CAS.DO across slots timed out"})
}

func TestTraceFedMarket(t *testing.T) { replay(t, runFedMarket) }
