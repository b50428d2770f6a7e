# R22: stalls on slow disks and links

The simulator found four seeds, and a review traced them to three causes.

## A leader that nobody could challenge (fixed)

A leader lost its large writes, so all its followers were always in repair. A peer in repair declined probes, so none could show that it would do better.
A probe now carries the seq of its sender's mark, and a peer in repair declines only if its own is lower. The field was there already, and 0.3.0 sends zero, which is declined as before.
`sim.TestALeaderThatKeepsAllItsFollowersInRepairGivesWay` fails without that.

## A livelock of overlapping baskets (fixed)

A coordinator lets go of its marks after 150 ms, which is less than one round where syncs take 125 ms and links 83 ms. We tried a limit of eight times the request's quickest prepare. These are runs of 100 crowds of eight baskets:

| Random stream | Crowds that took over 7 s, and the worst | With the longer limit |
|---|---|---|
| 1 | 11, 14.2 s | 7, 13.4 s |
| 2 | 1 of 7 requests answered within the simulator's patience | the same |
| 3 | 10, 10.9 s | 10, 15.0 s |

We had expected the tail to go, and it did not, so the change was dropped. Our guess is that the cluster aborts the marks after 350 ms anyway, so that a live coordinator would have to renew them.
[One order of waiting](one-order-of-waiting.md) later replaced the limit, and `sim.TestOverlappingBasketsDoNotLivelockOnSlowDisksAndLinks` shows that.

Two faults of the old test had spoiled that table. It counted the time for which a dead coordinator's replies were put off, up to 15 s. And in stream 2 it sent requests to an ensemble that it had never founded.

## The simulator's patience

In seed 2116152000 a move was getting on, at one key for each round trip, when the simulator gave up. That is no bug of Tutti's.
