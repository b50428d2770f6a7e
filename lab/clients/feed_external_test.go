//go:build clients

package clients

import (
	"context"
	"os"
	"regexp"
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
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

func TestTheManualsConsumerPassesABinaryValue(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/feeds.md")
	devtest.Must(t, err)
	loop := regexp.MustCompile("(?s)```python\n(.*?)```").FindSubmatch(page)[1]
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1})
	_, err = cluster.Admin(devtest.Context(t), "feed", "add", "seats", "--prefix", "hall:", "--max-memory", "8MB")
	devtest.Must(t, err)
	const setUp = `
import functools, redis, sys
host, port = sys.argv[1].split(":")
redis.Redis = functools.partial(redis.Redis, host, int(port))
office = redis.Redis()
office.xgroup_create("feed:seats", "finance")
office.setbit("hall:{a}map", 0, 1)
office.set("hall:{a}1", "sold")
def save(fields):
    print(fields["value"].encode(errors="surrogateescape"))
    if fields["value"] == "sold":
        sys.exit()
`
	if out := run(t, python, "-c", setUp+string(loop), devtest.Gateway(t, cluster).Addr); out != "b'\\x80'\nb'sold'\n" {
		t.Errorf("it has saved %q", out)
	}
}
