# Thousands of elections on too little CPU

**Problem.** An independent audit started five nodes with 4,096 ensembles on two cores, which is what `tutti dev` does on a small machine. No ensemble
ever got a leader, and both cores stayed busy. It bisected a step for the worse to the shorter terms of support (529a07e), and saw the older code collapse too,
on cores that were shared. Every test had passed, because tests use fewer ensembles or more cores, and the simulator's events take no time.

A profile showed polls and ticks, and nothing else. Each peer stands a quarter of a lease after the one before it. When the first is slow, all five soon
stand, in every ensemble; the queues outlast the elections' timeouts; and everything starts again.

**Options.** Only the last was built.

- *A fixed number of campaigns at once.* Ensembles that cannot elect, as after a power cut with a machine missing, would keep their places and starve the rest.
- *A fixed rate.* One that two cores can serve is about 250 a second for each node. That would add a second to the loss of two nodes of five on large machines.
- *A slow rate, with a refund for every win* (`internal/ensemble/pace.go`). A node may start 256 campaigns at once, and then 100 a second. One that wins
  costs nothing, so a node that keeps up is hardly paced at all.

**Seconds for `tutti init` with 4,096 ensembles,** nodes pinned with `taskset`, on a shared machine:

| | bb6c7fa | Before | Paced, first version |
|---|--:|--:|--:|
| five nodes, two cores | 3.3 | not within 12 | 2.7, 3.4, 3.4 |
| seven nodes, two cores | | not within 12 | 3.1, 4.0, 5.5 |
| five nodes, one core | | | 6.1 |
| five nodes, eight cores | | 1.4, 1.7 | 1.2, 1.4 |

A burst of 64 was no better than 256 in one trial of each size. We kept 256, which covers a node's share when one node of five fails.

**A wrong guess.** At first only a win within half a lease was refunded (63cc5a7). An independent review showed that this takes slow disks for a lack of CPU: with
syncs of 100 ms, the last failover of a simulated crash took 3.15 s instead of 0.6 s. Refunding every win makes that 0.95 s. Starting then takes 1.6 to 2.4 s for five nodes on
two cores and 2.2 to 3.1 s for seven, on a quieter machine than above, but 13 s on one core.

**What it does not cover.** A campaign that has started polls until it wins, and is not paced again. So if most nodes wait a long time for the last one, all
their campaigns become hopeful in the same moment.
