# Where the time goes in 0.6.0

[The first table](where-the-time-goes.md) has the method, and [the second](where-the-time-goes-now.md) is where this work began.

## The questions

One machine cannot answer these, since its nodes share their cores and their packets cost little.

1. On forty noisy machines, does the pace of holds leave a sale alone that the cluster can carry, and does a hot pool's leader keep its post?
2. What does the main job take at full size, with a sell-out, beside 0.5.0 on the same machines? Can 200 machines carry 20,000 orders a second?

## The answers in short

- **At 5,000 orders a second a sell-out no longer stalls the sale.** The p99 was 0.3 and 0.9 s, where 0.5.0 took 11 and 12 s. The typical order is within 1.3 to 1.8 times the limit.
- **The main job misses its rate.** Of 20,000 offered, 9,849 and 12,142 won a second, against 8,248 and 5,460 with 0.5.0. The typical one took over a second, and a fifth to a third of the fans were turned away.
- Two hundred machines do carry 20,000 orders a second if no show is hot. One pool's leader is what stands in the way.
- At 10,000 a second a sell-out still stalls all shows for about 2 s (F283).
- These runs found two collapses, [a full lane](a-full-lane.md) and [F282](f282-a-backlog-took-its-square.md). No answer was wrong, but F282 kept two sales from their final audit.

## Conditions

The servers were four-core VMs in five zones, with 4,096 ensembles and no TLS. Both releases ran on the same VMs at once, and sold in turn. Each gateway had a four-core VM, which it shared with a seller that used rueidis at its defaults. A seat map followed every sale, and the hottest show had a third of the orders and could sell out.

Above 5,000 a second we gave `-turn-away`, so a fan whose hold is not applied leaves. These machines are as poor as before: a tenth of them waited for their host for over a quarter of the time. Forty gateways sent the orders where the earlier tables had twenty, so compare only within this page.

## Forty nodes

These are sales of 10 s through eight gateways. *New* is a490358c with the first safe form of late parts. A cell has the orders won a second, and the p50 and p99 in ms.

| Offered a second | 0.5.0 | New | New, with the pool's tag on request keys |
|---|---|---|---|
| 2,000 | 1,287; 83; 1,009 | 1,299; 44; 145 | |
| 5,000 | 2,491; 390; 5,276 | 3,209; 63; 266 | 3,155; 104; 670 |
| 10,000 | 4,112; 1,301; 9,472 | 4,444; 1,349; 4,904. Again: 6,374; 110; 365 | 6,231; 92; 604. Again: 6,398; 118; 695 |
| 10,000, with no sell-out | | 7,654; 104; 227 | |
| 13,000, with no sell-out | | 8,326; 178; 823 | |
| 16,000 | | | 5,771; 3,009; 8,559 |

The pace of holds refused none in the sales that the cluster carried with ordinary request keys, and up to 86 in 100,000 with the pool's tag. The hot pool's leader did not keep its post in the two runs whose p50 is over a second. That was [the full lane](a-full-lane.md).
The pool's tag gains nothing here, since it puts the losers' writes on the hottest leader. So the recipes keep their request keys.

## Two hundred nodes

These are sales of 15 s. From 10,000 a second on, eight more VMs sent 1.5M reads a second. *First* is 988a2b46. *Final* is 66d18fa5 with the fixes of F281 and F282, and without the compiler's profile. It ran last, on the same VMs with a new cluster, and so not in turn with 0.5.0.

| Offered a second | 0.5.0 | First | Final |
|---|---|---|---|
| 5,000 | 2,217; 200; 11,844. Again: 2,429; 188; 10,519 | 3,283; 44; 866. Again: 3,245; 33; 341 | |
| 10,000 | 4,397; 170; 14,239 | 5,673; 220; 4,179 | 6,232; 158; 2,675. Again: 6,408; 75; 2,223 |
| 20,000 | 8,248; 369; 13,634. Again: 5,460; 4,678; 9,021 | 7,705; 2,524; 5,002. Again: 6,784; 2,648; 8,364 | 9,849; 1,414; 3,807. Again: 12,142; 1,165; 3,893 |
| 20,000, with the pool's tag | | 6,193; 2,539; 8,566 | 9,657; 1,395; 6,935 |

- 0.5.0 left 33,712 requests unanswered at 10,000, and 69,793 in its first run at 20,000. Their waits are not in its figures. The final code left none.
- The final code still gave `TIMEOUT` to about 600 requests at 20,000, and to 10,337 with the pool's tag.
- At 20,000 it turned so many of the hottest show's fans away that the show did not sell out.
- The reads kept their rate. At two of their generators the p50 was 12 to 20 ms, and the p99 29 to 227.
- At 5,000 the busiest node sent 2.1 MB a second to the others, against 5.9 and 6.0 with 0.5.0.

These ran for 12 s with the first code, and without the reads.

| Sale | Won a second | p50, ms | p99, ms |
|---|--:|--:|--:|
| 10,000, with a sell-out | 6,349 | 91 | 2,513 |
| The same with no seat map | 6,404 | 75 | 1,010 |
| 10,000, with a seat map and no sell-out | 7,690 | 45 | 289 |
| 20,000, with all shows equally popular and no sell-out | 15,132 | 102 | 877 |

## The table

Each pair of columns is the worse of two runs, from a third of its winning holds. Times are in ms, and *typical* and *slowest* are as in the first table. We kept that table's limit, since an idle node's round trips and syncs were about the same, and took out the round of positions, which most orders now lack. We did not draw the slowest 1% again, so that figure is an upper bound.

| Stage | Limit, typical | Limit, slowest | 5,000, first code, typical | slowest | 10,000, typical | slowest | 20,000, typical | slowest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the gateway reads it | 0 | 0 | 1.1 | 2 | 2.7 | 141 | 1.8 | 507 |
| In the gateway's line and window, and waiting for the pace | 0 | 0 | 0.2 | 0 | 0.9 | 22 | 5.6 | 16 |
| Open and checks | 6.0 | 52 | 7.8 | 50 | 20 | 130 | 21 | 29 |
| Waiting for a rival's keys | 0 | 0 | 0 | 120 | 0.8 | 27 | 1.3 | 4 |
| Prepare | 10.1 | 54 | **18.9** | 35 | 39 | 83 | 50 | 55 |
| Positions | 0 | 0 | 0.9 | 4 | 8.5 | 11 | 13 | 17 |
| Decide | 6.3 | 32 | 11.6 | 22 | 19 | 30 | 20 | 24 |
| Waiting for earlier replies | 0 | 0 | 4.1 | **741** | **71** | **2,607** | **1,319** | **3,857** |
| **The whole order** | **25** | **96** | **45** | **975** | **161** | **3,050** | **1,432** | **4,510** |
| Times the limit | | | 1.8 | 10 | 6.4 | 32 | 57 | 47 |
| The whole order with 0.5.0, at its worst | | | 336 | 12,767 | 180 | 15,042 | 4,666 | 13,972 |

| At 20,000 a second | Half of the machines | 90% | The last |
|---|--:|--:|--:|
| Gateways: the median order, in ms | 1,414 | 1,589 | 1,737 |
| its wait for earlier replies | 1,341 | 1,465 | 1,551 |
| Leaders: a write waits to start, in ms | 0.1 | 0.5 | **43** |
| for its leader's sync | 3.2 | 8.0 | 17 |
| then for a majority | 4.7 | 7.8 | 15 |
| Nodes: computing, in percent of their cores | 10 | 12 | 21 |
| system calls, the tunnel and the rest | 30 | 34 | 41 |
| waiting for the disk | 2 | 2 | 4 |
| waiting for the host | 8 | 35 | 62 |
| Megabytes sent to other nodes a second | 1.5 | 1.8 | 5.6 |

The median node was idle for 47% of the time, and the median gateway for 44%. The last leader was last because it had more work: it is also the one that computed and sent the most. The gateways hardly differ, since all wait for that leader.

## What stands in the way

1. **One pool has one lane, which is one core.** A hot leader made 11,000 to 16,000 writes a second, with 1.3 of its four cores in use and its link far from full. The full job needs about 11,000 deciding writes a second there, and an open before each. Lending a pool's quantity to other ensembles would lift that, and is a feature.
2. **Past that limit, orders fall back to marking the pool, and so cost it twice the writes.** The profile at 20,000 has prepares and applies at the hot leader. We think that marks which last over 300 ms make watched orders need positions, and so give up their late parts. The run without a seat map agrees with that, but we did not count them. The same would explain F283.
3. **A connection answers in order.** A hold that waits for the hot leader, or for its pace, holds up the other shows' replies. That is nine tenths of the typical order at 20,000.

## Wrong guesses

- We expected the hot leader's link to be the limit again. It sends about a third of the bytes now, and its lane fills first.
- We expected the pool's tag to be the faster kind of request key, as it is on one machine.
- We took the forty nodes' collapse to have one cause. F282 may have had a part in it, but we took no profile while it happened.
