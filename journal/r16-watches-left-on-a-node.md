# R16: a watch that ioredis leaves on a node spoils later commands (open)

ioredis is [now refused](kept-watches.md) at its defaults. Only the second fault remains, for a client named `keeps-watch`.

## How it showed

An independent check ran ioredis's cluster client straight on the nodes, and found two faults. 47501fc has both, and a Redis 7 cluster has neither. A gateway is not affected, since it is one node that never redirects.
Nothing that was acknowledged is lost, and every reply is true.

1. **A transaction that has no `WATCH` gets null, and writes nothing.** A leader had moved, so the old one redirected a `WATCH`. The library followed that unseen, and its transaction succeeded at the new leader.
   The next transaction that went to the old one, for another key, got null, in 4 runs of 4. Code that uses no `WATCH` seldom looks for null.
2. **`WATCH` gets `CROSSSLOT` on a calm cluster.** The library sends `UNWATCH` to a random node, so the watch usually stays. A later `WATCH` of another slot on that node was refused, 42 and 45 times in 100.

## The cause

A node remembers a `WATCH`, whether it succeeded or failed, until `EXEC`, `DISCARD` or `UNWATCH` comes on the same connection. The library sends none of those there.
The node then follows [its rules](../docs/commands.md#transactions): `EXEC` applies nothing after a failed `WATCH`, and all watched keys must share the transaction's slot.

## Why it is open

In both cases the node gets the same bytes as from a client that does mean its transaction to be guarded. In the first, that client sent `WATCH` and went on without heeding the reply. In the second, it watches two keys.
So each remedy that we considered breaks something that matters more. None was built.

| Remedy | Why not |
|---|---|
| Forget a `WATCH` that was redirected | A pipeline of `WATCH`, `MULTI` and `EXEC` would apply unguarded if the node became leader in the middle. |
| Forget it once its reply has been sent, or after a while | That does not show that the client has read the reply, or heeded it. The rest of a pipeline can be delayed for any time. |
| Forget it if the transaction is for another slot | A client may watch one key to guard a write of another. It must be refused, and would apply unguarded. |
| Close the connection after the redirect | ioredis sends unanswered commands again on a new one, without the `WATCH`, as in [W14](w14-ioredis-loses-its-watch.md). |
| Reply with an error in place of null | It would be harder to miss, but null is promised, and is what makes a client start again from `WATCH`. The write would still be dropped. |
| Let a `WATCH` of another slot replace the old one | A client that watches both keys would be guarded by only one. |
| Accept that `WATCH`, and have `EXEC` reply null | The transaction still fails. And a program that really watches two slots would try again for ever, with no error to say why. |

[The documents](../docs/clients.md#watch) now say how to avoid both. That is advice, and not a fix.

## Tests

`clients.TestKnownR16ARedirectedWatchDropsIoredisClustersNextTransaction` and `clients.TestKnownR16IoredisClusterSendsUnwatchToTheWrongNode` use the real library, and are expected to fail.
The first also checks that the dropped transaction wrote nothing, and applies when it is sent again. `clients.TestIoredisClusterCanEndAWatchWithATransactionThatOnlyReads` checks the advice for the second.
