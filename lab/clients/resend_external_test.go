//go:build clients

package clients

import (
	"slices"
	"testing"
)

func init() {
	add := func(name string, argv ...string) {
		batchers[name] = func(t *testing.T, addr, batch string, commands ...string) {
			run(t, slices.Concat(argv, []string{addr, batch}, commands)...)
		}
	}
	add("redis-py", python, "testdata/pipeline.py")
	add("redis-py 7", "env", withRedisPy7, python, "testdata/pipeline.py")
	add("ioredis", "node", "testdata/pipeline.mjs", "ioredis")
	add("node-redis", "node", "testdata/pipeline.mjs", "node-redis")
}
