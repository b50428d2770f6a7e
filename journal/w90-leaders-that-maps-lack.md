# W90: a client's scan left out a node to which it had just written

**Found by** an independent test of forwarding. A cluster client loads its map while a node is down. The node returns and leads, and the client writes 1,000 keys, all of which succeed. Its `SCAN` and `DBSIZE` find 818.

**The cause.** A client scans the nodes in its map, and reloads that after a redirect. Release 0.3.0 redirected the first command. [Forwarding](steering.md) put that off by one second for reads, and five for writes.

## The options

| Option | Verdict |
|---|---|
| Never redirect, and have a node scan the slots that the client's map gives it | Not built. Only the node that gave out the map knows it. Two clients, with and without the fifth node in their maps, send the same bytes to the other four. So both get a right total only if the fifth reports nothing. |
| Never redirect, and give out a fixed map | Not built. The map must still change when a node dies, and nothing would change it back. Most commands would pay for a hop, and a forwarded pipeline that mixes reads and writes is 40 times slower. |
| Let one node answer for the whole cluster | Not built. It breaks the promise that a node covers the slots that it leads, and that node can be the missing one. |
| Refuse a scan on a connection that was forwarded for | Not built. Most clients have by then learned the map from another node, which this one cannot see. They would be refused after every restart. |
| Redirect at once to a leader that has led nothing for a second | Built. It brings W18 back whenever leaders are moved to and fro. |
| **Redirect at once to a leader that has restarted, has been down, or has led nothing for 5 s** | Chosen. It counts as a *newcomer* for 10 s. |

Each redirect risks the order of a client that does not wait for its replies, since that changes its map between two commands. Here four such clients of ioredis each sent series of 40 writes, a millisecond apart, for 28 s.
These are the series that lost their order, in single runs. Four more clients sent about 2,000 whole pipelines in each run, and those all kept it.

| | Leaders are moved every 1.5 s | A node restarts every 5 s or so |
|---|--:|--:|
| 0.3.0 | 7 of 364 | 2 of 595 |
| Before | 0 of 401 | 0 of 557 |
| A newcomer after a second | 5 of 388 | 1 of 537 |
| After 5 s or being down; restarts did not count yet | 0 of 434 | 1 of 543 |

**What it cost** is the last column. A client needs one redirect after each restart in any case, and now gets it sooner.

**A wrong guess.** We first went by the root's record of who is down. A quick restart never gets there, though clients reload their maps during it, and the count was 763. So the routes now carry each leader's boot.

**Tests.** `resp.TestTheFirstWriteForALeaderThatHasRestartedCorrectsTheMap` and `resp.TestALeaderIsANewcomerOnlyIfMapsMayLackIt`. On real processes, ioredis and redis-py now count all 1,000 keys if they write a tenth of a second after the node leads again.

## Busy clients, and leaders that were briefly idle

That left three cases that were worse than in 0.3.0.

| Case | What was done |
|---|---|
| A connection that always had a forwarded command under way was never redirected. | It is now redirected to a newcomer at once, or after a second if that very slot has a command under way. |
| A node that stayed up, and led nothing for under 5 s, was no newcomer. | A connection that has never had two commands of one slot under way is now redirected to it at once. Others wait as before, because of the first column above. |
| A connection of go-redis that has watched is never redirected. | Nothing. By its source, go-redis reloads its map before `DBSize`, `ForEachMaster` and `ForEachShard`, so we had listed that case wrongly. |

The cost is one more change of map for a client that never awaits its writes of one key, with the risk of W18, as in 0.3.0. We thought of refusing its scans instead. But a node cannot see a reload at another node, so it would refuse either for ever, or once and to no purpose.

`resp.TestABusyClientIsRedirectedToALeaderThatHasRestarted` and `resp.TestOnlyAClientThatAwaitsItsRepliesIsRedirectedAtOnceToALeaderThatWasBrieflyIdle` fail without this. On real processes ioredis counted all its keys both before and after, even at 10,000 unawaited writes a second, so we have seen the busy case only in a test.

## What is left

- A client that has sent nothing for the missing node's slots cannot learn of it, as in 0.3.0 and Redis Cluster.
- A client that pipelines commands of one slot can be redirected a second late. After a node was briefly idle, it or any busy client can wait some seconds. `resp.TestKnownW90APipelineInALeadersFirstSecondDoesNotCorrectTheMap` shows the first.
- Routes are looked at eight times a second, so a shorter idleness can go unseen.
