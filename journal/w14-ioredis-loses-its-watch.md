# W14: ioredis sent a transaction without its WATCH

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
| A cluster client's read between `WATCH` and `MULTI` is redirected | that read gets `ERR`, once, so the application starts again | `clients.TestIoredisIsNotRedirectedBetweenWatchAndExec` |

Each test fails without its part of the fix.

## What remains, and why no server can close it

1. The connection breaks after ioredis has written `MULTI` … `EXEC`, and before any of it is answered. The library has forgotten the watch by then, and sends those commands again.
2. The cluster client, which ignores notices, loses its connection, or reloads its map because of some other command.

In both, a server gets `MULTI` … `EXEC` on a connection that has had no `WATCH`. Take a second run, with two programs on that machine: one sends the `WATCH` and goes no further, and the other honestly sends the same
transaction with no `WATCH`. Every server, the old one included, gets the same bytes from the same address at the same times, for ioredis names nothing that is the same on two of its connections.
So whatever the servers remember or tell each other, they must do the same in both runs. They either apply the unguarded transaction in the first, or refuse an ordinary one in the second.

`clients.TestIoredisClusterKeepsAWatchWhenItReloadsItsMap` shows the second way, and is expected to fail.

## What we did not do

- **Refuse ioredis's transactions that have no `WATCH`,** which an earlier trial did, **or refuse its `WATCH`.** Either closes every way, and either breaks programs that work with Redis.
- **Send an error before closing,** for a transaction that is on its way to take as its reply. By the library's source, an error that it has not asked for ends a program that has no listener for those.

## What it cost

A shutdown takes up to a second longer if some client has a watch. While plain ioredis has one, it relaxes its own timeouts to 10 s. A client that leaves a watch behind gets one needless error,
at the next change of that slot's leader or after it next reconnects.
