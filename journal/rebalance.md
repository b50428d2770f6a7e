# The rebalance at 200 nodes

**Problem.** The first run of `tutti scenario rebalance` (200 nodes gain 40, on one 32-core machine) finished in 6 s, and hold p99 rose
83-fold, with 200 false elections and 10 failed requests. The pace in [root.md](root.md) had been tuned on ten nodes.

**The guess** was the metadata: every node decodes every record, twice. A profile said otherwise. At 48 nodes decoding was 2.5% of their CPU, and
most of the rest was system calls and waking up. A decision costs each node two messages and a sync, and a step costs its six nodes several
rounds of each, however few bytes they carry. So the cure is fewer and fuller batches.

| Commit | Change | Writes/s | Seconds | Hold p99, before → times that | Failed | Elections |
|---|---|---|---|---|---|---|
| da8a155 | 1,024 steps/s; a decision every 36 ms; lease 500 ms | 2,665 | 6.1 | 24 ms → 83 | 10 | 200 |
| 312ca38 | a pace that spreads the plan; a decision every 180 ms; lease 350 ms | 1,489 | 14.9 | 35 ms → 28 | 11 | 493 |
| | the same at a lower rate | 1,000 | 15.0 | 17 ms → 14 | 0 | 1 |
| ae59d6f | ensembles with the same members move together | 2,334 | 14.8 | 31 ms → 5.8 | 0 | 0 |
| | the same with `--lease 2s` | 2,458 | 18.0 | 16 ms → 17 | 0 | 0 |
| fa87d14 | the same on a faster machine | 5,554 | 14.9 | 9.9 ms → 4.1 | 0 | 0 |
| | with `--lease 2s --dir /dev/shm` | 9,341 | 18.3 | 6.0 ms → 39 | 0 | 0 |
| f1d777d | well below peak, with `--lease 2s` | 1,000 | 18.4 | 4.7 ms → 3.4 | 0 | 0 |

One run each, and they are noisy: the host took up to a tenth of the CPU from the VM in the second row, ae59d6f also has a faster transport, and
other work was running during the last two. The cleanest evidence for moving copysets together is 40 nodes gaining 8 with almost no load, where the
moves took about 2.5 cores for 15 s before and 1.5 cores for 18 s after.

**Still missed: twice the quiet p99.** Half of this machine's capacity in requests leaves only 10 to 20% of its CPU idle, since lighter
load makes smaller batches. And every decision makes all the nodes wake and sync at the same instant, on shared cores and one disk. At
1,000 nodes with half the CPU idle, p99 went from 5 ms to a flat 60 to 77 ms for as long as decisions flowed. Separate machines should not see
that, but this is an inference: taking the disk away, with `/dev/shm`, did not help. We did not stagger the push to hide it, since that
would slow every real cluster's news for the sake of this one machine.

**Rolling restarts** miss their 50 ms at peak: 65 ms at 49,869 writes/s, and 27 ms at 10,000. The longest waits seemed to come as the node returned, so
we tried repairing eight times fewer ensembles a second (`pullBytes` of 32 KB). Two runs gave 265 and 204 ms, and it was dropped. The cause is not known.
