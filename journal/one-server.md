# A gateway is one server

## The problem

A gateway gave a map of one shard to every cluster client, but for [two that were known to go wrong](cluster-clients-at-a-gateway.md). That list grew with every test: [F21](f21-rueidis-repeats-a-transaction.md), [F22](f22-cluster-clients-split-commands.md) and [F81](f81-a-nameless-ioredis-cluster.md). A map makes a library think that it must route, split and retry by itself, and no server can see what it does with that. The default was wrong.

## The options

| Option | Why, or why not |
|---|---|
| Refuse the libraries that have been reported, and list settings for the rest | The next release of any library can begin to split. node-redis 6.4 does, and nobody had reported it. |
| Leave `request_policy:multi_shard` out of `COMMAND` | We already did. These libraries go by tables of their own. |
| No map for anybody | It is the least code. But go-redis's cluster client passes every test, and is the one way to give a stock client several gateways. |
| **A map only for libraries that pass** | Chosen. A library's own name decides, so a nameless one gets none. |

We had expected node-redis to pass too, and had put it on the list. The new test took it off.

| Cluster client | With a map | Now |
|---|---|---|
| go-redis 9.24 | Passes | Served |
| rueidis 1.0 | Repeats a transaction | Becomes the plain client, or fails at once if it has several addresses |
| redis-py 4.3 and 7.4, node-redis 6.4, valkey-glide 2.6 | Split commands | Fail as they connect. valkey-glide first tries for about 2 s. |
| ioredis 5.11 and 6.2 | Reorders writes | Each call fails. |
| phpredis 5.3 | Takes `TIMEOUT` for `false` | Fails as it connects |
| redis-rb 4.8 | Not known to go wrong, but nameless like phpredis | Fails as it connects |

`HELLO`, `INFO` and `CONFIG GET` now say that there is no cluster, to everybody. go-redis does not look.

## What is not shown

Only these versions were tried. go-redis can be told to split, with `SetCommandInfoResolver`, and a gateway cannot see that.
