# A busy key's queue grew without end on slow disks

**Who found it.** An independent test of [the fence](fence-without-patience.md), before any release.

**How it showed.** Fifty callers a second each took once from one pool. With syncs of 150 ms, 572 of 706 failed. 0.3.0 failed none.

**The cause.** A write waits for the unsent ones of its key that came over 100 ms earlier, and those wait likewise. So each 100 ms of arrivals takes a whole commit, and the queue grows if that is longer. Passing writes after 250 ms had hidden this. I had tried the new fence only on fast disks.

**The fix.** A key's grace is twice what its writes have lately taken once their way was clear, from 0.1 to 1 s. A write then takes about two commits. The grace is fixed when a command arrives, so a stall raises it only once that is over, and it is forgotten when the key is idle.

| Option, not built | Why not |
|---|---|
| Send together all writes that wait at the fence | During a stall, a caller's hold and its release after a timeout would race, whenever a third caller's write was ahead of them. Retries and separate connections keep no order between them. |
| One grace for the whole gateway | One slow ensemble or bulk load would weaken the fence for every key. |

Each figure is from one run of about 700 writes.

| Failures | 0.3.0 | Before | Now |
|---|---|---|---|
| Takes, with syncs of 150 ms | 0 | 572 | 0 |
| Takes and baskets, 70 ms | 0 | 459 | 0 |
| Takes and baskets, 150 ms | 0 | not run | 0 |
| `INCR`, 300 ms | not run | not run | 23, and 0 in a second run |
| `INCR`, 500 ms | 155 | not run | 503 |

**The cost.** Two writes of a key can swap if their caller's timeout is under twice what that key's writes have just been taking. And a write that waits for another still needs two commits within its 1.4 s, which the last row shows.

**What is left** belongs to R67. At a sold-out pool with syncs of 40 ms, baskets queue at the node for most of their time. A `POOL.GET` waits for them, and 3 of 8 failed, against 1 of 28 with 0.3.0. With fast disks none of 243 did.

**Test.** `admission.TestABusyKeysQueueDoesNotGrowWhenItsWritesAreSlow`. The simulation allows a longer grace only after a slow write of that key, and catches a planted bug that always gives it.
