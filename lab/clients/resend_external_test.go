//go:build clients

package clients

import (
	"slices"
	"strings"
	"testing"
)

func init() {
	for _, kind := range []string{"", "cluster"} {
		add := func(library string, argv ...string) {
			batchers[strings.TrimSpace(library+" "+kind)] = func(t *testing.T, addr, batch string, commands ...string) {
				if batch == "transaction" && library == "redis-py" && kind == "cluster" {
					t.Skip("version 4's cluster client has no transactions")
				}
				run(t, slices.Concat(argv, []string{addr, kind, batch}, commands)...)
			}
		}
		add("redis-py", python, "testdata/pipeline.py")
		add("redis-py 7", "env", withRedisPy7, python, "testdata/pipeline.py")
		if kind == "" { // Gateways refuse its cluster client.
			add("ioredis", "node", "testdata/pipeline.mjs", "ioredis")
		}
		add("node-redis", "node", "testdata/pipeline.mjs", "node-redis")
	}
}
