package sim

import (
	"io"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// marketSeed returns the nth of the seeds that have a market.
func marketSeed(n uint64) uint64 {
	const withMarket = seedCycle - seedsWithoutMarket
	return n/withMarket*seedCycle + seedsWithoutMarket + 1 + n%withMarket
}

// runMarket plays that, with subscribers or backups by turns.
func runMarket(n uint64, trace io.Writer) Result {
	runs := []func(uint64, io.Writer) Result{Run, Run, RunWatched, RunBackups, Run}
	return runs[n%5](marketSeed(n), trace)
}

func TestMarkets(t *testing.T) {
	wanted := []string{"write unpacked", "hold of the market read after its time", "subscriber sees the market", "writes withheld", "backup with a committed mark", "backup with an undecided mark",
		"ONCE timed out", "POOL.TAKE refused", "CAS.DO done", "CAS.DO across slots done", "CAS.DO across slots refused", "CAS.DO across slots timed out",
		"MGET across slots done", "MSETNX across slots refused", "DEL across slots done", "MSET across slots done",
		"barred DEL not applied", "barred DEL across slots not applied", "barred CAS.DO across slots not applied", "barred ONCE not applied", "earlier sale guarded",
		"CAS.CANCEL across slots done", "CAS.CANCEL across slots not applied", "CAS.CANCEL done"}
	for _, fate := range []string{"commits", "is refused", "is turned down"} {
		wanted = append(wanted, "late part "+fate, "late part "+fate+", with its reply away")
	}
	for _, what := range []mishap{dies, freezes, isLeft, sendsLate} {
		for _, step := range []string{basket.OpenCommand, basket.LookCommand, basket.CheckCommand, basket.PrepareCommand, basket.DecideCommand,
			basket.CloseCommand, basket.ApplyCommand, basket.ReleaseCommand, basket.ForgetCommand} {
			wanted = append(wanted, string(what)+" at "+step)
		}
	}
	playSeeds(t, runMarket, "TraceMarket", 200, wanted)
}

func TestTraceMarket(t *testing.T) { replay(t, runMarket) }

// runWatchedMarket is runMarket with subscribers every time.
func runWatchedMarket(n uint64, trace io.Writer) Result { return RunWatched(marketSeed(n), trace) }

func TestWatchedMarkets(t *testing.T) {
	wanted := []string{"subscriber sees the market", "subscriber sees a pool's sums", "writes withheld", "CAS.DO across slots refused"}
	for _, what := range []mishap{dies, freezes, isLeft, sendsLate} {
		wanted = append(wanted, string(what)+" at "+basket.PositionCommand)
	}
	playSeeds(t, runWatchedMarket, "TraceWatchedMarket", 300, wanted)
}

func TestTraceWatchedMarket(t *testing.T) { replay(t, runWatchedMarket) }
