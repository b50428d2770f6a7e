//go:build clients

package clients

import (
	"testing"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// This takes the texts from redis-py's own table, and prints those that a script can make it treat specially.
const forgeriesInPython = `
import sys, redis
from redis._parsers.base import BaseParser
tutti = redis.from_url("redis://" + sys.argv[1])
for code, meaning in BaseParser.EXCEPTION_CLASSES.items():
    for text in meaning if isinstance(meaning, dict) else ["1 127.0.0.1:1"]:
        try:
            tutti.eval("return redis.error_reply(ARGV[1])", 0, code + " " + text)
        except redis.RedisError as error:
            if type(error) is not redis.ResponseError:
                print(code, text)
`

func TestAScriptCanForgeNoErrorThatRedisPyKnows(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1})
	if forged := run(t, "env", withRedisPy7, python, "-c", forgeriesInPython, startGateway(t, cluster)); forged != "" {
		t.Errorf("these got through:\n%s", forged)
	}
}

func TestLimitIoredisSendsAWriteAfterItsOwnTimeout(t *testing.T) {
	t.Parallel()
	_, late := countThroughRestarts(t, ioredis, "plain", "impatient", "-")
	knownbug.Limit(t, late)
}
