# L22: phpredis's cluster client takes TIMEOUT for false

Since 0.5.0 [that client cannot connect](cluster-clients-at-a-gateway.md).

**Found by** a review of [loud-outages.md](loud-outages.md). We measured it with phpredis 5.3, on writes that applied and were answered `TIMEOUT`.

| Client | `set`, `incrBy`, `eval`, `rawCommand` | `exec` |
|---|---|---|
| `Redis`, at a gateway | throws | throws |
| `RedisCluster`, at a gateway or a node | **false**, and `getLastError` gives `TIMEOUT` | throws |

**The cause.** That client throws only on an error that begins with `CLUSTERDOWN`, or on a broken connection. Its source (`cluster_check_response` and `cluster_send_command` in 5.3.7) has one more way, an error that begins with `MOVED` or `ASK` and names no address.
All go by the first bytes of the reply, so no reply can both make it throw and begin with `TIMEOUT`.

**Why it is open.** It opens a connection with no word of its own, as do redis-py 4, redis-rb 4 and programs on a bare socket. So all of them must get the same reply to the same write. None of these was built.

| The reply | Who then gets a wrong answer |
|---|---|
| An error that begins with `TIMEOUT` | phpredis's cluster client |
| `CLUSTERDOWN_TIMEOUT`, or any other error | Every such program that goes by the promise that only `TIMEOUT` may have applied |
| A closed connection | redis-rb, which sends the write again at its defaults |

The documents now tell PHP to use the plain client and a gateway. That is advice, and no fix. `clients.TestKnownL22PhpredisTakesAWriteThatMayHaveAppliedForFalse` shows the bug.
