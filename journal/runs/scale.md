# At scale

Three things go wrong only in a large cluster: gossip swamps it, one frozen machine starts a hundred elections, and a rebalance moves
hundreds of ensembles at once. `tutti scenario` reproduces each on real processes, with 4,096 ensembles of five. A sale runs throughout,
every answer is checked, and every seat is audited. **No run had a wrong answer.** Three targets were missed:

- Hold p99 during a rebalance of 200 nodes at peak was 2.3 to 3.3 times the quiet figure (e059ef2 †), against a target of 2.
- The longest wait in a rolling restart at peak was 36, 38 and 64 ms in three runs (62bc6a5 †), against 50.
- When a whole zone woke up, hold p99 elsewhere rose by 72%, against 50%.

**Conditions.** All the nodes and the load share one 32-core VM and its one disk, over loopback. Figures are from one run each at fa87d14,
with the default lease of 350 ms, or 5 s at 1,000 nodes. That is much older code than the present. *Peak* is half of what the scenario finds that the cluster can carry, with 25 reads
for each write. A † means that other work was, or may have been, taking a third to a half of the machine, which lowers the peak too. Each command
prints its figures beside their targets, and saves JSON and plots like those in [scale/](scale). `go test ./lab/scenario` runs
small versions, for correctness only.

## A thousand nodes

`tutti scenario idle` starts what `tutti dev --nodes 1000 --lease 5s` does, and watches it for five minutes.

| | Measured | Target |
|---|---|---|
| Until every ensemble serves | 23 s | 60 s |
| Memory of a node: mean, p99, most | 36, 39, 47 MB | 40 MB |
| CPU, all nodes | 6.2 cores | 8 |
| Elections | 0 | 0 |

Seconds after the start, an earlier run (da8a155) had one node at 161 MB, most likely the one that ran `init`.

## 1. Gossip

`tutti scenario gossip`, and with `--nodes 1000 --lease 5s --trials 10 --pause 10s --quiet 5s`, at 500 writes/s. *Naive* sends all the metadata
to 10 nodes every 2 s. Times are of the slowest decision, from when the root's leader had it on disk.

| | 200 nodes † | naive | 1,000 nodes | naive | Target |
|---|---|---|---|---|---|
| Idle gossip, B/s a node | 5 | 1,660,000 | 5 | 1,620,000 | 1,000 |
| Idle heartbeats, B/s a node | 14,800 | | 1,070 | | |
| Idle cores, all nodes | 7.6 | 11.0 | 6.6 | 25.8 | |
| False elections | | 0 | | 2,856 | |
| One change reaches 99%, ms | 22 | 2,954 | 131 | 4,050 | 250 at 200 nodes |
| One change reaches all, ms | 36 | 3,229 | 137 | 4,608 | 2,000 |
| A burst (696 and 609 records) reaches 99%, ms | 118 | | 372 | | 250 at 200 nodes |
| The burst reaches all, ms | 124 | | 379 | | 2,000 |
| No push and 20% loss: reaches all, s | 13.8 | | 16.5 | | converges |
| Most revisions stale: with the push, without | 1, 3 | 2 | 2, 2 | 2 | |
| After a partition: revisions missed, messages to catch up | 22, 1 | | 11, 1 | | 1 message |

The bytes leave out framing and TCP's headers. The naive design still runs at 1,000 nodes, but barely. In that run one or more nodes also logged
a pause of over 5 s during the partition, before the naive phase; the cause is not known.

![How fast a decision spreads among 200 nodes](scale/gossip.svg)

## 2. The freeze

`tutti scenario freeze` stops a node for 8 s at peak, watches the minute after, and goes on to 19 shorter freezes of other nodes. The other
columns add `--nodes 200 --trials 5`, or `--trials 5 --watch 20s` with `--victim root` or `--victim zone` (8 nodes, one zone of five).

| | 40 nodes | 200 nodes † | Root's leader † | Zone † | Target |
|---|---|---|---|---|---|
| Writes/s | 27,664 | 2,899 | 16,043 | 15,858 | |
| Ensembles that the victims led | 103 | 21 | 103 | 819 | |
| Lease's end to the last election, worst, ms | 32 | 33 | 32 | 66 | 100 |
| Freeze until all are written by the Go client, median, ms | 391 | 399 | 394 | 439 | |
| The same, **worst** | **413** | 453 | 415 | 488 | 1,000, then 500 |
| Elections for each of those, and elsewhere | 1.00, 0 | 1.00, 0 | 1.00, 0 | 1.00, 0 | about 1, 0 |
| Other ensembles' hold p99 before, ms | 7.6 | 21 | 16 | 16 | |
| Times that, while frozen | 0.98 | 0.90 | 0.85 | 0.67 | 1.5 |
| Times that, in the 5 s after waking | 0.92 | 0.49 | 0.99 | **1.72** | 1.5 |
| Hold p99.9 of all, while frozen, ms | 12.5 | 35 | 22 | 164 | |
| Requests failed or unknown, all trials | 596 | 4 | 109 | 873 | |
| Answers checked, millions | 90 | 6.8 | 21 | 21 | |

A write that is on its way to a node as it freezes is reported as unknown, and the next read settles it. There is no storm for maps: at 40
nodes, requests without a key rise from 2,900 to 4,600 a second for one sample. An earlier run with the root's leader of 200 nodes as
the victim (312ca38, three trials) took 453 ms at worst, and 94 ms from the lease's end.

![The freeze at 40 nodes](scale/freeze.svg)

**The lease.** `tutti scenario lease --quiet 6s` † counts false elections among 40 nodes under CPU, disk and network noise, and under pauses of
250 ms. There were none at 300 or 350 ms, and hundreds at 250 ms. A lease of 400 ms made a freeze last up to 496 ms. So the
default is 350 ms; [the journal](../lease-length.md) has the table.

The figures above are from before support came in shorter terms. At bad9e1f a freeze lasted about 240 ms, or up to 130 ms more if that node had itself just stalled. Pauses of 200 ms did cause elections. [The journal](../few-rules.md#results) has those runs.

![False elections against the lease](scale/lease.svg)

## 3. The rebalance

`tutti scenario rebalance`: 200 nodes with 970,000 keys gain 40, at 5,554 writes/s.

| | Measured | Target |
|---|---|---|
| Ensembles moved | 2,605 | at least 500 |
| Until every peer and leader has moved | 14.9 s | 30 s |
| Failed requests, elections | 0, 0 | 0 |
| Hold p99: before, and times that during | 9.9 ms, **4.1** | 2 |
| Peers moved, over the fewest that make it even | 1.00 | 1.2 |
| Furthest from even: peers, leaders | 7.8%, 5.5% | 10% |

Other runs of the same algorithm gave ratios of 5.8, 17 and 39, and 3.4 well below peak (`--lease 2s --writes 1000` †).
At e059ef2 †, on 22 cores at about 5,500 writes/s, three runs gave **2.4, 2.3 and 3.3**, in turn with 2.5, 5.5 and 4.7 at 8f521f9. At peak the machine has little CPU to spare, and each of the root's decisions
makes all 240 nodes wake and sync at once. [The journal](../rebalance.md) has every run, and what was tried.

![The rebalance](scale/rebalance.svg)

**Amid faults.** Both runs ended with no wrong answer, no view pending or gone backwards, and all live nodes agreeing.

| | `tutti scenario rebalance --faults` † | `tutti scenario fleet` † |
|---|---|---|
| Nodes | 200 gain 40 | 1,000 gain 40 |
| Faults | for 30 s and more, all gossip 10 s late; 42 kills and restarts of the root's leader, other leaders and incoming nodes | 10 frozen for 20 s, and 10 killed for good |
| Writes/s | 4,049 | 2,476 |
| Ensembles moved, and seconds | 2,582 in 66 | 760 in 21, from the freeze |
| Answers checked; failed or unknown | 8.8 million; 41 | 2.5 million; 9 |
| Longest outage of a row | 1.8 s | 5.2 s, with a lease of 5 s |
| Plots | [rebalance-faults.svg](scale/rebalance-faults.svg) | [fleet.svg](scale/fleet.svg) |

The delay is lifted before the moves end. While it lasted one node reached 513 MB, probably in the queue that delays its gossip; that was not
confirmed. Views are read from every node before and after, and from ten nodes a second in between.

**A rolling restart** of five nodes at 49,869 writes/s (`tutti scenario restart`) failed no request and needed no election, in 8,194 handovers.
The longest wait was **65 ms** against a target of 50, and 48 ms before the restarts; hold p99 went from 11 to 14 ms. Four other runs at peak had longest waits from 78 to
334 ms, the worst three at earlier commits. One at 10,000 writes/s had 27 ms. Six later runs on 22 cores (a35362d to 8f521f9 †) had 35, 50.3, 57, 66, 108 and 131 ms.
Three at 62bc6a5 † had **36, 38 and 64 ms**, with no election or failed request.
The long waits come when one node returns while the one before it is being handed back its leaderships; [the journal](../rebalance.md) has a cure that failed.

**An election** takes 2.8 ms from the lease's end with 200 keys, and 2.9 ms with a million (`tutti scenario election` †, medians of ten; the target is
twice). The worst were 4 and 41 ms.

## Lag

`tutti scenario lag` makes a node, or with `--victim zone` a zone, limp in eight ways in turn. [The journal](../slow-nodes.md#results) has its figures, and
[the rehearsal](rehearsal.md#lag-on-40-machines) those from separate machines.

## Clients

`tutti scenario cutoff` spoils the link between one client and one leader, `follow` times how soon a client finds new leaders, and `blackout` how soon clients are
back to normal after every node has restarted. So far they have been run only at a small size: [the journal](../client-paths.md) has the figures, and the targets that were missed.

## Growth

`tutti scenario growth` †: the mean cost of an idle node, with a lease of 5 s throughout. Heartbeats, and most of the CPU, grow as the lease shrinks.

| Nodes | Ensembles | CPU, thousandths of a core | Memory, MB | Connections | Heartbeats, B/s | Gossip, B/s |
|---|---|---|---|---|---|---|
| 5 | 4,096 | 5.0 | 60 | 8 | 262 | 5 |
| 40 | 256 | 5.2 | 31 | 43 | 1,028 | 5 |
| 40 | 4,096 | 5.9 | 40 | 44 | 1,028 | 5 |
| 40 | 16,384 | 6.0 | 66 | 43 | 1,028 | 5 |
| 200 | 4,096 | 5.8 | 38 | 57 | 1,050 | 5 |
| 1,000 | 4,096 | 4.9 | 39 | 62 | 1,051 | 5 |

![A node's costs](scale/growth.svg)

**Placement** is why those lines are flat. Computed by `go test ./internal/protocol/placement -run xx -bench .`, and not on running nodes:

| Nodes | Neighbours: random | copysets | Triples of nodes that stop an ensemble: random | copysets |
|---|---|---|---|---|
| 40 | 39 | 15.5 | 98% | 3.2% |
| 200 | 174 | 16 | 3.1% | 0.12% |
| 1,000 | 79 | 16 | 0.025% | 0.005% |

Heartbeats and connections go with neighbours, so random placement would cost 200 nodes eleven times as much.

**At 10,000 nodes,** on paper, in the order in which things break:

1. **Slots.** There can be only 16,384 ensembles, so a node would lead one or two and load could not be even. It shows already at 1,000 nodes
   and 4,096 ensembles, where one leadership is a quarter of a node's share.
2. **Whatever one node does for all.** `init` sends every node the list of all nodes, about 7 GB in all, and `status` calls each of them.
3. **Clients.** Each holds two or more connections to every leader, and at a given rate its packets get ten times emptier.
4. **Metadata.** Every node keeps about 2 MB of it, and copies and scans its index for each decision, four times a second at most. That is bearable.

Heartbeats and idle gossip do not grow, and the push tree gains one level.
