# Which cluster clients a gateway takes

## The problem

Once [Redis clients talk only to gateways](one-door.md), a cluster client sees a map of one shard. That spares its owner a change of code. But three known issues were about such clients: lost order (W18), a count or scan that left keys out (W90), and a `TIMEOUT` that read as `false` (L22). We did not know which of them came from the nodes' redirects, and which from the libraries themselves.

## The trial

```sh
go test -tags clients ./lab/clients -run '^$' -bench OrderThroughRestarts -benchtime 1x
```

Three nodes and three gateways were killed or stopped, and started again, 60 times in turn. Each client, at its defaults, sent series of 40 `APPEND`s to a fresh key: as a pipeline, or in JavaScript as unawaited calls a millisecond apart. phpredis waited for each. A series is out of order if an acknowledged write is missing, or first applied after a later one. This is one run on six shared cores, at "clients: try every library's order through restarts", before anything was refused.

| Series out of order | Plain client | Cluster client, one gateway | Cluster client, three gateways as seeds |
|---|--:|--:|--:|
| go-redis 9.24 | 0 of 1,762 | 0 of 1,762 | 0 of 1,791 |
| rueidis 1.0 | 0 of 1,942 | 0 of 2,033 | 0 of 2,509 |
| **ioredis 6.2** | 0 of 554 | **5 of 548** | **10 of 602** |
| **ioredis 5.11** | 0 of 579 | **1 of 556** | **8 of 589** |
| node-redis 6.4 | 0 of 573 | 0 of 544 | 0 of 648 |
| valkey-glide 2.6, in batches | 0 of 1,413 | 0 of 1,487 | 0 of 1,745 |
| redis-py 4.3 | 0 of 1,685 | 0 of 1,470 | 0 of 1,584 |
| redis-py 7.4 | 0 of 1,398 | 0 of 1,530 | 0 of 1,520 |
| redis-rb 4.8 | 0 of 1,406 | 0 of 1,333 | 0 of 1,294 |
| phpredis 5.3 | 0 of 235 | 0 of 233 | 0 of 143 |

No client's own `DBSIZE` gave a wrong count afterwards, since every gateway counts the whole cluster. In 22 more series a library sent a write twice, as it may after any broken connection.

We had guessed that only several seeds could hurt. But ioredis lost order at one gateway too, with every write acknowledged: `0 … 4, 14 … 39, 0 … 13`. It seems to send what was under way again after a pause, while newer commands go first. No server can see that.

Errors were tried against nodes that refuse everything, or answer `TIMEOUT` (`TestNoLibraryTakesAnOutageOrATimeoutForAnAnswer`). Only phpredis's cluster client [misread one](l22-phpredis-and-timeouts.md).

## Refusing two clients

ioredis asks for the map on a connection named `ioredis-cluster(refresher)`, so we thought it easy, and gave that an error. An independent test then found its calls still pending after 45 s, with 165 `error` events.
It tries for a map for ever, and queues calls meanwhile. Our own driver had hidden that, by disconnecting at the first error. A call can fail only once the client is ready, and its other connections have no name.

| Option | Result |
|---|---|
| An error for the map | The calls hang. It remains for an ioredis that does not name its library, whose other connections nothing could single out. |
| A map with an address that does not answer | By the library's source, its ready check then fails, and it starts again. Not built. |
| A true map, and no keys for an ioredis that asks `CLUSTER INFO` | `enableReadyCheck: false` would be served, and lose order. Not built. |
| A map with no primary, and the gateway as a replica | The client sends `READONLY` on each connection to a replica, before any call. An ioredis that has sent that gets no keys, so every call fails with our text, in 5.11 and 6.2. A node gives the same map, and then says `NOTGATEWAY`. The price is that a plain client with `readOnly` is refused too. Chosen. |

phpredis says nothing of itself: its first words are `CLUSTER SLOTS`.

| Option | Result |
|---|---|
| No map for anybody | It breaks seven cluster clients that pass. |
| No map for a client that has not named its library | It also breaks redis-py 4, redis-rb 4 and `redis-cli`. |
| The same, unless it has sent `INFO` first, as redis-py 4 does, or writes in lower case, as redis-rb does | We built this first. It passed with every library, and then refused one of our own tests, which asks on a bare socket. So it would refuse any operator who types `redis-cli CLUSTER SLOTS`. |
| A silent client gets the host as a simple string, not a bulk one | phpredis rejects that map, and cannot connect. The others read it alike. Chosen. |

phpredis passes on no reason ("Couldn't map cluster keyspace"), so the gateway logs it once.

With that client gone, `CLUSTERDOWN_NOTAPPLIED` had [no reader left](loud-outages.md), and is deleted. phpredis's plain client throws on `NOTAPPLIED`.

## What is not shown

Only these versions were tried. A later phpredis that accepts a simple string would connect again, and a silent library in C that is as strict would be refused with it. `TestEveryClientKeepsItsOrderThroughRestartsOrIsRefusedAsItConnects` repeats the trial with 12 restarts.
