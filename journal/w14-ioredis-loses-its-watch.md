# W14: ioredis sent a transaction without its WATCH

This design has been replaced by [a refusal of `WATCH`](kept-watches.md), and most of the tests that it names went with it.

## How it showed

Two fans each sent `WATCH seat`, `GET seat` and `MULTI` … `EXEC` through ioredis, and both were told that they had bought it. That took only a graceful restart of the gateway, or `tutti prefer`
with no fault at all. Redis 7 does the same (earlier measurements).

## The cause

A watch belongs to its connection. ioredis reconnects, or follows a redirect, without telling its user, and sends the rest of the transaction on the new connection.

## What is closed

All of it is done by the server that got the `WATCH`, since only that one knows of it (`resp/guard.go`).

| Way | Now | Test |
|---|---|---|
| A plain client loses its connection between `WATCH` and `MULTI`: by a restart, a crash or the network | ioredis 6.2 does notice a lost watch, but only while it believes that maintenance is under way. So a `MIGRATING` notice goes before the reply to its `WATCH`, and `MIGRATED` follows the transaction. The library then refuses the next transaction itself | `clients.TestIoredisRefusesATransactionWhoseWatchWasOnALostConnection` |
| A shutdown closes the connection just as `MULTI` … `EXEC` is on its way, or under a cluster client | a connection with a watch is served for another second | `resp.TestAShutdownLetsAWatchedTransactionFinish` |
| A cluster client's read between `WATCH` and `MULTI` is redirected | if the client has named itself as ioredis, such reads get `NOTAPPLIED` until it starts again from `WATCH`, or for 5 s | `clients.TestIoredisIsNotRedirectedBetweenWatchAndExec` |

Each test fails without its part of the fix. The first version gave every stock client `ERR` there, which the chaos test rightly took for a fault of the request. An independent review found that `CAS.WAIT` was still redirected (`resp.TestAWaitIsRefusedAndRedirectedLikeAnyRead`).

## What remains, and why no server can close it

1. The connection breaks after ioredis has written `MULTI` … `EXEC`, and before any of it is answered. The library has forgotten the watch by then, and sends those commands again.
2. The cluster client, which ignores notices, loses its connection, or reloads its map because of some other command.
3. With `multi({ pipeline: false })`, the library refuses only `MULTI` or `EXEC` after a lost connection, and sends the commands between them bare. An independent review found this.

In each, a server gets a transaction, or a plain write, on a connection that has had no `WATCH`. Take a second run, with two programs on that machine: one sends the `WATCH` and goes no further, and the other honestly sends the same
commands with no `WATCH`. Every server, the old one included, gets the same bytes from the same address at the same times, for ioredis names nothing that is the same on two of its connections.
So whatever the servers remember or tell each other, they must do the same in both runs. They either apply the unguarded write in the first, or refuse an ordinary one in the second.

`clients.TestKnownW14IoredisSendsAnUnansweredTransactionAgainWithoutItsWatch` shows the first way, `clients.TestKnownW14IoredisClusterLosesAWatchWhenItReloadsItsMap` the second, and `clients.TestKnownW14IoredisSendsAnUnbatchedTransactionsWritesBare` the third. All are expected to fail.

## What we did not do

- **Refuse ioredis's transactions that have no `WATCH`,** which an earlier trial did, **or refuse its `WATCH`.** Either closes every way, and either breaks programs that work with Redis.
- **Send an error before closing,** for a transaction that is on its way to take as its reply. By the library's source, an error that it has not asked for ends a program that has no listener for those.
- **Answer `MULTI` before `EXEC` has committed,** so that the first way is open for one round trip only. A trial with a commit that took a second showed that nodes and gateways do so already.
- **Refuse only the unguarded transactions that come just after a watched connection from the same address has broken.** The usual cause of the break is the death of the server that knew of the watch, and in the second
  way the transaction goes to another node. So this closes none of the three. It would also refuse honest transactions whenever a neighbouring program exits with a watch.
- **Have a server that has just started refuse them.** The library may instead reach another gateway, which has long been running, and a program that starts together with its gateway would fail.

## What it cost

A shutdown lasts at least a second if some client keeps a watch. At first a command that was read in that second had its usual time as well, and an independent review saw a gateway answer 2.3 s after SIGTERM,
where 1.5 s are promised. Now no deadline at a gateway is later than that (`gateway.TestAWatchDoesNotProlongAStop`), nor, after a second review, that of a `CAS.WAIT` (`gateway.TestAWaitReadsNothingOnceAStopsTimeIsUp`). While plain ioredis has one, it relaxes its own timeouts to 10 s. If it leaves a watch behind, it gets one needless error
after it next reconnects, or up to 5 s of them for that slot at the next change of its leader.
