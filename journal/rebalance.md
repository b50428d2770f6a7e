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
we tried repairing eight times fewer ensembles a second (`pullBytes` of 32 KB). Two runs gave 265 and 204 ms, and it was dropped. See below.

## A second look, with traces

A temporary build logged long holds of the node's lock, slow syncs, slow calls with their redirections, and the generator's lag. All runs here
had 22 cores (`taskset -c 0-21`) of a machine that was busy with other work. Old and new ran in turn.

**The rolling restart.** The longest waits were reads, in the 150 ms after a node returned. Two bursts meet there. The node is sealed and proven in all
4,096 ensembles, and the node restarted *before* it, now settled, is handed back its 819 leaderships by the others at up to 1,500 a second each.
A read that waits for an election or for the node's lock holds up all behind it on its connection. Giving leaderships up caused no long wait.

| `tutti scenario restart` | Longest wait, ms | Elections |
|---|---|---|
| a35362d | 131 | 0 |
| 48b0b99, three runs; 8f521f9, two | 50.3, 57, 35; 108, 66 | 0 |
| the same with handbacks ten times slower (fc839d9) and the two changes below | 36, 27, 30; **457, 448** | 0, 0, 0; **2, 1** |
| 62bc6a5, with that reverted; not in turn with the others | 36, 38, 64 | 0 |

The first three runs looked like a cure, and it was merged. But slow handbacks are still going on when the next node stops. In two more such
runs (of four, at 12,000 writes/s, three clusters at once) the logs put the election 456 and 477 ms after that node's exit, and the longest wait was 451 and
473 ms. The likely reason, from reading the code: once a candidate is confirming it may add no promises, so if a promiser exits
just then, the ensemble waits a lease and a turn. **It was reverted.** The weakness remains for any election that coincides with an exit.
(It has since been mended, and slow handbacks are back: [failover.md](failover.md).)
Not tried: holding handbacks while a member is leaving, which heartbeats cannot yet tell from being unfit; or preparing again at once.

Slower repair (`pullBytes` of 24 KB) did not help either: 50 ms with slow handbacks, against 32 without it. Alone, in one traced run, reads fell 1.1 s behind
for seconds and 115,181 requests failed or were dropped. Tracing every slow call may have kept that backlog going; that was not confirmed.

**The rebalance.** No single cause was found. At 48 nodes the moves added about a core. Among the costs were maps for clients, and
27 decisions a second. In the worst seconds the generator's own lag was half of the p99 or more. So ed1cefc builds less for each map, and c7ed83a
spaces a plan's decisions by 2.5 ms a node instead of 0.75, still 250 ms at most. With almost no load, 100 nodes gaining 20 took 162 CPU-seconds
before, 167 with the first and 153 with both, start-up included (one run each).

| `tutti scenario rebalance` | Hold p99 before, ms → times that during |
|---|---|
| 8f521f9 | 16 → 2.5, 13 → 5.5, 10 → 4.7 |
| e059ef2 | 15 → 2.4, 19 → 2.3, 11 → 3.3 |
| 8f521f9, `--nodes 100 --add 20` | 16 → 2.3, 65 → 2.7 (one election), 14 → 1.6 |
| e059ef2, the same | 13 → 2.1, 17 → 1.9, 22 → 1.5 |

That is weak evidence of a gain: a bad quiet figure flatters a ratio, and e059ef2 also had the slow handbacks. One traced run at 100 nodes, without c7ed83a, gave 9.1.
**A wrong guess:** the generator collects garbage for 60 to 100 ms every few seconds, which seemed to match the bad seconds. With its
collector's target at 2,000%, the ratios at 200 nodes were 3.1 and 3.2.
