# S80 and A21: a gateway took in more writes than it could finish (A21 is partly open)

**Who found them.** A measurement of the fence saw 44% of 200 pipelines of 400 `SET`s fail on a busy machine (S80). A test of floods got `TIMEOUT`s when a node slowed 500 pipelines of 50 `INCR`s (A21).

**The cause.** A gateway read up to 2,000 writes of every connection at once, and the time of all of them ran from then. So 80,000 writes had to finish in 1.4 s. The fence halves a gateway's rate under such a load, and a node's brake lowers it further. The profile is flat: a fifth is for entering the fence, and a tenth for leaving it. So tuning would only have moved the point of failure.

**The fix.** A node already had a rule for this, and a gateway now follows it too. A client is congested if it has over 2,048 writes under way, and more than it finishes in 250 ms. Its pipelines that write are then taken in four commands at a time.

| Option | Result |
|---|---|
| Wait for all earlier replies, as a node does. This is the commit "resp: have a congested client's pipelines wait at a gateway as on a node". | With two nodes of five dead and three peers in each ensemble, 60% of a bulk load failed, since a dead slot used up the time of what followed. A freeze of one node had 860 commands refused. |
| Wait for 400 ms at most, and do not count that against what follows. This was chosen. | 31% failed, and about 30% of the slots should have been down. The freeze had none refused. |
| Take in everything, and send it through a window. This was not built. | Reads would wait at the fence for whole pipelines, and be refused. |

Five nodes, three gateways and the load shared four cores. Each figure is from one run of the first option, which differs only when a wait is long.

| Pipelines of 400 `SET`s over 1,000 keys | 0.3.0 | Before | Paced |
|---|---|---|---|
| 200: commands | 274,000 | 190,000 | 192,000 |
| 200: longest wait for a reply | 0.88 s | 1.20 s | 0.62 s |
| 600: commands | 334,000 | 281,000 | 253,000 |
| 600: longest wait for a reply | 1.41 s | 1.89 s | 0.84 s |
| 600: failures | 78 | 0 | 0 |

So the 44% did not repeat on this machine, even before the fix. The slowed flood had over 8,700 failures in 1.1 million writes before, and none with either option.

**The cost.** What has not been taken in is not fenced, so only a hang-up stops the tail of a congested client's pipeline (W13). In that outage, a bulk load sent 86,000 commands where it had sent 157,000. Wide bulk loads are still slower than in 0.3.0.

**What is left of A21.** Four writes of every connection are taken in, since holding those back would break the promise of an answer in 1.5 s. With one processor each for a node and a gateway, 6,000 connections got 10,932 `TIMEOUT`s while they were slowed, and 72 otherwise. A node slows a flood by not reading it, and so cannot refuse in time what the gateway has sent.

**Tests.** `gateway.TestACongestedClientsPipelineIsTakenInSlowlyAndLosesNoTimeByThat` fails without the fix. `e2e.TestKnownA21AFloodThatIsSlowedBehindAGatewayGetsTimeouts` stopped showing the bug, and now uses those 6,000 connections.
