//go:build clients

package clients

import (
	"context"
	"testing"
)

func init() {
	consumers["redis-py"] = consumer{scriptConsumer(python, "testdata/consume.py"), true}
	consumers["redis-py 7"] = consumer{scriptConsumer("env", withRedisPy7, python, "testdata/consume.py"), true}
	consumers["ioredis"] = consumer{scriptConsumer("node", "testdata/consume.mjs", "ioredis"), true}
	consumers["redis-streams-broker"] = consumer{scriptConsumer("node", "testdata/consume.mjs", "redis-streams-broker"), false}
}

func scriptConsumer(command ...string) func(context.Context, *testing.T, string, string, string, chan<- string) {
	return func(ctx context.Context, t *testing.T, addr, stream, group string, lines chan<- string) {
		passLines(ctx, t, lines, append(command, addr, stream, group)...)
	}
}
