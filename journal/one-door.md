# One door: Redis clients talk only to gateways

## The problem

Until 0.4.0 a Redis Cluster client could talk to the nodes. Such a client gives no deadline, names no cluster, and reorders its own commands when it is redirected. So each node had a second gateway inside it, and around that grew forwarding, redirects to teach a client its map, a history of leaders, announcements to make a hang-up final at another node, and a list of held writes. Beside those, records in the user's home guessed which cluster a caller on loopback meant.

They did not suffice. Six known issues remained that could lose a sale or give a wrong answer: a second `init` that nameless clients followed (three forms), lost order, a scan that left out a node, and a hang-up that a paused node missed.

## The options

The figures are an earlier review's, on five real nodes and two cores, from single runs.

| Option | Result |
|---|---|
| As in 0.4.0 | ioredis sent series of 40 unawaited writes through about 20 restarts of nodes, and 82 of 4,657 lost their order. |
| Nodes forward everything, and never redirect | It was worse: 404 of 4,836 lost their order, and `DBSIZE` found 813 of 1,000 keys. |
| Only gateways | 0 of 5,567, with the plain client. After a second `init`, a named gateway refused, while `redis-cli` at a node sold the seat again. |

A gateway added 0.2 ms to a read and 0.6 ms to a write, and reads took 1.5 to 1.9 times the servers' CPU. With the gateway on the servers' own cores, rueidis's winning writes fell from 175,000 to 81,000 a second. That is the price, and Go clients do not pay it. We chose the door because no work on the other two can close their issues: the client that misorders or follows is not ours.

## The design

A node serves keys only behind `TUTTI.HELLO oldest newest address [name]`.

- **The default is closed.** A command needs the greeting unless it is marked as concerning no key, so a new one cannot be left open by mistake. `PING`, `INFO`, `CLIENT` and `SLOWLOG` stay open for monitors.
- **`NOTGATEWAY` is a word of its own,** since phpredis turns an `ERR` into `false`, which reads as an absent key. It also gives operators a metric for the clients that they have missed.
- **The name is always needed,** except at nodes that `tutti dev` has started. The node decides that, and not the caller by its address. Names are still drawn at `init`: one that came from a file of settings would be given to a second `init` too.
- **Commands need the name as well.** Otherwise a nightly `backup` would save a second, empty cluster. `status` does not, since it is how one finds the name.
- **The greeting carries a range of protocols,** and the node picks the newest that both speak. One number would force later releases to upgrade nodes and callers in a fixed order.
- **It has a new name,** so no older process can pass. Any other `TUTTI` command before it gets `CLUSTERDOWN wrong release`, and the connection ends. We weighed `NOPERM`, on which the older Go client gives up at once. But by its source an older gateway takes that for a sign of a healthy cluster, and would have called itself ready. It passes the text of `CLUSTERDOWN` on to its callers.

## What was kept, and why

- **A gateway's map of one shard,** so a cluster client needs only another address.
- **A gateway's checks for hang-ups.** Those at nodes had no caller left, since gateways and Go clients give every write a deadline. A write that is sent to a node by hand without one gets the node's own limit, and its sender's own timeout then proves nothing. Refusing it would be one more rule for a caller that does not exist.
- **The node's record of its own cluster,** by which `init` refuses an emptied node. The note that a cluster had never been used is gone, so `init` there always needs `--replace`.

A gateway shares the code that reads TLS with nodes, so it too can miss a close of only the TLS session behind a long stream of requests. That is now one of the ways in which a caller's own timeout is not final, and no longer an issue of its own.

## Scans

A node's `SCAN` covered the ensembles that it led at each call, so it missed those that moved. The documents said the same of a gateway's, which turned out to be too modest. Its cursor names an ensemble and a bucket of the key's hash, that hash is keyed with the cluster's secret, and each page goes to the ensemble's leader of the moment. So a cursor means the same on every peer. `TestAScanFindsEveryKeyOnceWhileLeadersChange` checks it on real nodes. The Go client's `Scan` works in the same way, and replaces `DoAt` with `SCAN`.

## Idle callers

With every caller behind a Go client, that client must never lose the cluster. An independent test replaced three machines one by one beside an idle gateway, which then never found the cluster again. Only calls in trouble had refreshed the list of members.

The client now asks one node for its map about once a second, with a tag that makes the usual reply five bytes. It changes that node once a minute, in case it is cut off. Having nodes push changes would have needed a second kind of stream, and would still need a timer to notice a silent node.

Our first version queued the question for the client's sweeper, which added a tick of 10 ms to its answer. The client took that for a busy node, and rested from searching for leaders for up to 0.2 s. A test of its pacing caught that.

A gateway with passwords has none of its own, so it can follow the cluster only once a caller has logged in. Until then its `/readyz` fails if its hosts are gone.
