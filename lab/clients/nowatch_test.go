package clients

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// eachBuyer runs a subtest for each kind of client of each library. They mostly wait, so they run side by side.
func eachBuyer(t *testing.T, test func(t *testing.T, library buyerLibrary, kind string)) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, library := range buyerLibraries {
		for _, kind := range kinds {
			running.Go(func() { t.Run(library.name+" "+kind, func(t *testing.T) { test(t, library, kind) }) })
		}
	}
}

// Two callers of one client want the same seat, and go on whatever they are told.
func TestEveryLibrarysWatchIsRefusedAndItsTransactionDoesNotRun(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second}))
	eachBuyer(t, func(t *testing.T, library buyerLibrary, kind string) {
		if library.refusedMap(kind) {
			return
		}
		ctx, send := devtest.Context(t), library.start(t, gateway, kind)
		seat, fans := strings.ReplaceAll(t.Name(), " ", "-"), []string{"ann", "bob"}
		// With this name, release 0.4.0 allowed a watch.
		_, err := send(ctx, "open", "name", "keeps-watch")
		devtest.Must(t, err)
		for _, fan := range fans {
			if _, err := send(ctx, "watch", fan, seat); err == nil || !strings.Contains(err.Error(), "CAS.SET") {
				t.Errorf("WATCH must be refused with a remedy, and got %v", err)
			}
		}
		for _, fan := range fans {
			if bought, _ := send(ctx, "buy", fan, seat); bought == true {
				t.Errorf("%s was told that the transaction had run", fan)
			}
		}
		if owner := dialRaw(t, gateway).do(t, "GET", seat)[0]; owner != "$-1" {
			t.Errorf("the seat belongs to %s", owner)
		}
	})
}
