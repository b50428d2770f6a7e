# Hot leaders, and handing leaderships back

## The problems

An earlier review found that eight hot rows which shared a leader stayed there, at 23 times the median node's CPU. It also traced the worst second of the shared morning to a woken node, which was handed leaderships while it was still being repaired.
Each leader decided on such a handover alone, so none could know that it was the hottest, or that the heir was still behind elsewhere. Hundreds of them also asked a throttle every 5 ms, under the whole node's lock.

Now one *steward* on each node makes every handover that nothing forces. It replaces that polling, a special price at the throttle, and a guess at whether the heir was busy.

## Who decides on a hot ensemble

| Option | Outcome |
|---|---|
| Every node reports its load to the root, which plans | A lost report looks like an idle node, and an even load sends reports for ever. Not built. |
| A leader hands over by itself | The preferred leader would take it back. Not built. |
| **The busy node chooses, by the heat in its neighbours' heartbeats, and the root records it** | An even load sends nothing. The root adds one rule: a node takes from one other at a time. |

Without that rule, four busy nodes all gave to the one that was idle, which then gave some back. That is now a planted bug.

Nothing swings, since a move must leave the taker an eighth cooler than the giver was. The giver goes by its lowest of three seconds, and the taker by its highest. Only an ensemble with a thirty-second of its node's heat moves.
Otherwise one ensemble that is too hot to move would drive out hundreds of cool ones. A write counts as 16 reads, which is a rough reading of the earlier profiles.

With fifteen nodes and eight hot rows on one, ten seconds later the rows were 2, 2, 2, 1 and 1 on the five nodes of its cell. The simulator takes six handovers for that, which is the fewest, and under 7 s.

`tutti prefer` would have been undone within seconds, so it now marks its node until the next rebalance.

## Handing back

The heir must be in step in every ensemble that this node leads. The coolest then goes first, and each is followed by a pause of 7 ms, and 0.1 ms for each read a second that it had. So an idle cluster is as quick as before.

## Where a failover's time goes

Five nodes on 16 cores of a quiet machine held about a million seats, under the full on-sale. One was frozen for 4 s, and later another for 1 s. There were three runs of each build, in turn.

| Longest outage, ms | First freeze | Second, which mostly fell among the handovers back to the first |
|---|--:|--:|
| Before the steward | 349, 340, 347 | 2,881, 344, 503 |
| With it | 327, 315, 317 | 364, 439, 424 |

**The aim of 300 ms is missed.** Support ends after 180 to 220 ms, by the heartbeat's phase. The 820 elections then go through their four rounds together, and end 60 to 100 ms later. The clients need another 40 to 65 ms to find the leaders and send
what has piled up. At a fiftieth of the load, on a shared machine, two freezes took 287 and 291 ms: about 20 for the poll, 15 for the promises, 10 to confirm and 12 to seal.

A profile put each node's share at 70 ms of CPU, all under the whole node's lock, and a sixth of that in building lists of members. Those no longer allocate. The rest is spread thinly.
A shorter term would gain 44 ms, but would take a stall of 131 ms for a death, which [we have tried](failover.md). Polling before the term ends would gain about 20, and elections in lanes perhaps 30. The first has [since been built](bad-day.md#a-failovers-milliseconds).

We had not expected that the woken node would get nothing back for 14 s, in five runs of the six and with either build. That fits its being set aside for its lag during the repairs, but we kept no logs.

**A test that passed by 7 ms.** A new leader of the root waited 20 leases before it believed how long a node had been down. A story that changes that leader every 10 s left it just enough, until the handover came 7 ms later. The wait is now ten leases.
