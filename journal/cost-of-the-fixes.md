# What the fixes of 0.3.0 cost

Release 0.3.0 (80ef626b) and 570f1298 ran in turn on an otherwise idle machine of 32 cores, three times each. The loads are those of [the first table of figures](../docs/performance.md#five-nodes-and-forty).

| Measure | 0.3.0 | 570f1298 |
|---|---|---|
| Full on-sale: hold p99, ms | 5.44, 5.95, 5.89 | 10.88, 10.88, 14.46 |
| Hold p50, ms | 2.37, 2.33, 2.40 | 2.85, 2.91, 2.81 |
| Hold p99 in the first second, ms | 8.57, 7.93, 8.83 | 9.60, 11.65, 23.3 |
| Read p99, ms | 3.68, 4.29, 3.36 | 9.09, 8.83, 12.29 |
| Peak of writes, thousand a second | 398, 391, 397 | 330, 333, 340 |
| Server CPU for each of those, µs | 30.4, 30.7, 30.4 | 34.2, 33.9, 33.4 |

So the aim of 10 ms for holds is now missed. The fixes stay, since each prevents lost data or a wrong answer.

The causes were not separated. The likely ones are [the second sync of each commit](l23-the-end-of-the-log.md), [the followers' check of each write](l13-damaged-writes.md), [reading the log back](s34-damage-while-running.md) and [the accounts of a disk's room](disk-credit.md).
Later fixes to baskets and watches are not in these figures. [The gateway's cost](admission.md#what-it-cost) was measured apart.

## With the queue for marks, forwarding nodes and owned replies

The same runs were made of 8c2502a0, on a host that was busier, so only the two columns can be compared. The second run of 8c2502a0 waited longest for its processors.

| Measure | 0.3.0 | 8c2502a0 |
|---|---|---|
| Full on-sale: hold p99, ms | 7.49, 8.57, 6.85 | 8.96, 13.44, 11.26 |
| Hold p50, ms | 3.01, 2.65, 2.62 | 3.36, 4.86, 2.94 |
| Read p99, ms | 3.55, 4.29, 3.36 | 5.89, 7.74, 10.49 |
| Peak of writes, thousand a second | 354, 341, 353 | 303, 242, 310 |
| Server CPU for each of those, µs | 31.9, 32.4, 32.5 | 36.2, 39.3, 36.1 |

A write costs 12% more CPU than in 0.3.0, as it did before these changes. These loads have no baskets, gateways or stock clients, which is where the changes cost most. Each has its own figures: [the queue](one-order-of-waiting.md), [placing](s55-baskets-starve-subscribers.md), [the fence](fence-that-waits.md) and [steering](steering.md).

## With waypoints, sealed signs of life and the fence without patience

The same runs were made of 53804763. In the first pair the host was so busy that the runs waited 280 s and 89 s for their processors, and 0.3.0 did not hold the on-sale. The others waited 3 to 25 s.

| Measure | 0.3.0 | 53804763 |
|---|---|---|
| Full on-sale: hold p99, ms | 1,212, 8.32, 6.66 | 15.87, 9.09, 12.67 |
| Read p99, ms | 1,212, 4.03, 3.58 | 8.32, 6.59, 9.86 |
| Peak of writes, thousand a second | 124, 382, 377 | 264, 306, 303 |
| Server CPU for each of those, µs | 52.7, 30.2, 30.3 | 38.0, 35.3, 36.4 |

So these changes add nothing that these loads can show.

## With all the fixes

The same runs were made of 49edcaf6. Each waited 11 to 46 s for its processors. These are the figures in the manual.

| Measure | 0.3.0 | 49edcaf6 |
|---|---|---|
| Full on-sale: hold p99, ms | 7.81, 7.36, 5.50 | 8.96, 8.13, 8.70 |
| Hold p50, ms | 3.20, 2.75, 2.53 | 3.49, 3.65, 3.23 |
| Read p99, ms | 3.77, 3.33, 2.88 | 5.12, 4.35, 6.14 |
| Peak of writes, thousand a second | 375, 401, 392 | 294, 300, 288 |
| Server CPU for each of those, µs | 29.9, 29.1, 29.8 | 36.8, 36.1, 37.8 |

The hold p99 met its aim of 10 ms here, and missed it in the three series before. Nothing was done for speed, so take that for noise. A write now costs 24% more CPU than in 0.3.0. That has crept up from 12%, and we have not found out which changes did it.
