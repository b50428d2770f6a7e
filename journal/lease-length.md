# The length of the lease: 350 ms

The period is still 350 ms, but a silent leader is now usually waited for about half as long: see [failover.md](failover.md).

**Problem.** A frozen leader's seats are unavailable for one lease, and then an election and the client's search. The goal is 500 ms in
the worst of 20 trials, which the first default, 500 ms, cannot meet. A shorter lease takes more hiccups for deaths.

**False elections,** 40 nodes under a sale of 15,945 writes/s, 6 s of each noise, at fa87d14. One mistaken node costs about 100.

    tutti scenario lease --quiet 6s --leases 150ms,200ms,250ms,300ms,350ms

| Lease | No noise | CPU | Disk | Network | Pauses |
|---|---|---|---|---|---|
| 150 ms | 0 | 109 | 0 | 1,233 | 1,267 |
| 200 ms | 0 | 128 | 0 | 50 | 1,182 |
| 250 ms | 0 | 155 | 8 | 0 | 1,181 |
| 300 ms | 0 | 0 | 0 | 0 | 0 |
| 350 ms | 0 | 0 | 0 | 0 | 0 |

An earlier run on another machine (da8a155, 5 s of each) agreed: none at 300 or 400 ms, and at 200 ms 67 from CPU, 48 from disk, none from the
network and 959 from pauses. No answer was wrong at any length. The noises are described in `internal/scenario/lease.go`. We chose
the 250 ms of the pauses, so that column only confirms the rule: a node survives a pause of seven eighths of a lease. CPU noise
has no such dial, and gives the same threshold. The windows are short: they find the cliff, and say nothing of one election a day.

**Freezes,** `tutti scenario freeze --lease ...`, from the freeze until the last ensemble is written:

| Lease | Trials | Median | Worst | |
|---|---|---|---|---|
| 500 ms | 2 | 500 ms | 525 ms | 6 nodes, almost no load |
| 400 ms | 6 | 453 ms | 481 ms | da8a155; one row of the sale was out for 496 ms |
| 350 ms | 20 | 391 ms | 413 ms | fa87d14, on a faster machine |

**Chosen: 350 ms.** 400 ms left no room under the goal, and 300 ms is next to the cliff. The price is 43% more heartbeats than at 500 ms,
15 KB/s a node. It is too short for 240 nodes on one overloaded machine: one such run had 493 false elections ([rebalance.md](rebalance.md)).
