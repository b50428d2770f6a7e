//go:build clients

package clients

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// TestLocksAndLimiters puts libraries that were written for Redis through their ordinary use: with a
// plain client and a cluster client on a gateway. The programs that do so are in testdata.
func TestLocksAndLimiters(t *testing.T) {
	t.Parallel()
	// A long lease keeps a busy machine from causing elections, which these programs do not retry.
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3, Lease: 2 * time.Second})
	gateway := startGateway(t, cluster)
	inGo := filepath.Join(t.TempDir(), "recipes")
	run(t, "go", "build", "-C", "testdata/recipes", "-buildvcs=false", "-o", inGo)
	programs := []struct{ argv, libraries []string }{
		{[]string{inGo}, []string{"redsync", "redislock", "rueidislock", "redis_rate", "limiter", "throttled"}},
		{[]string{python, "testdata/recipes.py"}, []string{"redis-py Lock"}},
		{[]string{"node", "testdata/recipes.mjs"}, []string{"redlock 4", "redlock 5", "sesamecare redlock", "redis-semaphore", "rate-limiter-flexible"}},
	}
	for _, way := range []struct{ name, client, addr string }{
		{"gateway", "plain", gateway},
		{"gateway as a cluster", "cluster", gateway},
	} {
		// They mostly sleep, so they all run at once.
		var running sync.WaitGroup
		for _, program := range programs {
			for _, library := range program.libraries {
				if way.client == "cluster" && (program.argv[0] != inGo || library == "rueidislock") {
					continue // Of these programs' clients, only go-redis gets a map.
				}
				running.Go(func() {
					t.Run(library+"/"+way.name, func(t *testing.T) {
						run(t, slices.Concat(program.argv, []string{library, way.client, way.addr})...)
					})
				})
			}
		}
		running.Wait()
	}
}
