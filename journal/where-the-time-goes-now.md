# Where the time goes after the remedies

[The first table](where-the-time-goes.md) has the method and the machines. It led to a cheaper gateway, rounds at a sold-out pool, a window that gives way, and more patience with a busy leader.

## The questions

1. Are the collapse and the hot leader mended on separate machines, with both versions on the same VMs?
2. Does the pause between syncs cost or gain where each node has a machine of its own?
3. What is the table at full size now?

## The answers in short

- **Up to 5,000 orders a second, the typical order is within 1.2 to 2.3 times the limit.** The slowest 1% are not, and at 5,000 they all came through one gateway whose machine was slow.
- **Beyond that nothing is mended.** The full job won 4,754 orders a second, against 10,725 before on other VMs. One pool's leader fills its machine's network, and is then still set aside.
- **A sell-out still stalls every show,** where many gateways each have one pipelined connection.
- We found a flaw in the placement of ensembles, and fixed it.
- No answer was wrong. Each figure is from one run of 6 to 15 s.

## Forty nodes, old against new

These are the same 40 four-core VMs and ten gateways. *Old* is the code of the first table, and *new* is `0edba640`. A cell has the orders won a second, and the p50 and p99 in ms.

| Offered a second | Old | New | New, with no pause between syncs | New, with a window that never gives way |
|---|---|---|---|---|
| 1,000 | 782; 49; 224 | 772; 59; 252 | 768; 58; 188 | |
| 4,000 | 3,029; 198; 1,008 | 2,963; 185; 575 | 3,020; 260; 705 | |
| 8,000 | 5,663; 387; 2,539 | 2,925; 3,066; 5,303. Again: 5,908; 215; 705 | 5,239; 319; 2,112 | 4,984; 309; 1,837 |
| 14,000, on 512 connections to each gateway | 5,667; 413; 9,929 | 3,964; 1,685; 11,322 | | 3,223; 3,428; 12,190 |

Two runs of one binary differ by more than the binaries do, so this shows no gain. The new run at 4,000 has no check of its last answers, since a mistake in our script stopped its nodes too soon.

Without the pause, a typical prepare at 1,000 took 15.8 ms and not 19.8, and a decision 8.6 and not 10.8. The nodes then synced twice as often, and the whole order was no quicker. We kept the pause.

## Shows that shared five nodes

In both runs that we looked into, the three hottest pools were on the same five nodes of the forty. That was no chance. A slot is a CRC, so tags that differ in their last digit have slots that differ by a fixed pattern of bits. Their ensembles were equal modulo 8, and a new fleet dealt its ensembles to the cells in strict turns.

| Of 500 seasons, those whose first four shows share one cell | Before | Expected by chance |
|---|--:|--:|
| 10 nodes | 500 | 62 |
| 20 nodes | 500 | 8 |
| 40 nodes | 500 | 1 |

Each round of the deal now begins at a scattered cell. A cluster that has been founded already keeps its places. The forty-node runs above, and the growth from 5 to 40 in the first table, all had the flaw, and have not been repeated.
A node's ensembles no longer have evenly spaced numbers, so its heirs get less even shares: the largest in our test is 38 of 102, where it was at most 35.

## The table at full size

These are 200 other VMs, with the placement mended. Their bare round trip was 2.4 ms with a p99 of 33, and their bare sync 0.5 with 7.8. That is close to the first set, so we kept its limit. Times are in ms.

| Stage | Limit, typical | Limit, slowest | 1,000 a second, typical | slowest | 5,000, typical | slowest | 20,000 and 1.5M reads, typical | slowest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the gateway reads it | 0 | 0 | 1.0 | 18 | 1.1 | 29 | **8,062** | **16,325** |
| In the gateway's line and window, and waiting for its turn | 0 | 0 | 0.3 | 5 | 0.4 | 9 | 8 | 12 |
| Open and checks | 6.0 | 52 | 5.8 | 72 | 7.5 | 257 | 55 | 151 |
| Waiting for a rival's keys | 0 | 0 | 0 | 0 | 0.1 | 15 | 2 | 2 |
| Prepare | 10.1 | 54 | **14.4** | **87** | 17 | 224 | 114 | 197 |
| Positions | 4.6 | 42 | 3.7 | 37 | 6.0 | 168 | 44 | 90 |
| Decide | 6.3 | 32 | 9.2 | 47 | 11 | 132 | 40 | 70 |
| Waiting for earlier replies | 0 | 0 | 3.0 | 65 | **24** | **917** | 458 | 821 |
| **The whole order** | **30** | **96** | **37** | **331** | **68** | **1,750** | **8,783** | **17,667** |
| Times the limit | | | 1.2 | 3.4 | 2.3 | 18 | 293 | 184 |
| The same in the first table | | | 1.9 | 2.5 | 4.6 | 9.2 | 133 | 158 |
| Orders won a second | | | 781 | | 3,829 | | 4,754 | |

In the full job 20,400 requests went unanswered. The reads kept their rate, with a p50 of 14 ms and a p99 of 127.

| At 5,000 a second | Half of the machines | 90% | The last |
|---|--:|--:|--:|
| Gateways: the median order, in ms | 63 | 96 | 781 |
| its prepare | 14 | 20 | 90 |
| its wait for earlier replies | 21 | 35 | 399 |
| Leaders: a write waits for its leader's sync, in ms | 2.1 | 4.7 | 27 |
| then for a majority | 3.1 | 4.7 | 7.4 |
| Nodes: computing, in percent of their cores | 6 | 7 | 16 |
| system calls, and the tunnel | 12 | 14 | 20 |
| waiting for the disk | 3 | 3 | 4 |
| waiting for the host | 4 | 26 | 61 |

The median node was idle for 65% of the time. All 388 of the slowest 1% came through the last gateway, which waited for its host for 60% of the time.

## What stands in the way

| Offered a second | Won a second | p50, ms | p99, ms | What gave way |
|---|--:|--:|--:|---|
| 5,000, and the hottest show sells out | 2,100 | 378 | 10,297 | The sold-out pool. The p50 went from under 100 ms to 8 s, nearly all of it behind earlier replies. Every request was answered. |
| 10,000, with the reads | 5,797 | 281 | 6,343 | The hottest pool's leader, after 7 s |
| 20,000, with the reads | 4,754 | 8,794 | 16,699 | The same, after 1 s |

1. **One pool has one leader, and these machines send about 20 MB a second.** The hottest leader sent 19.4, 19.5 and 21.0 MB a second in three runs with different loads, and its cores were idle for over a third of the time. It sends about 1.9 kB for each write, to four followers, and an order with its payment makes over three writes there. So a pool tops out near 3,000 orders a second here, and the hottest show has a third of all orders. A better network would lift that. So would smaller marks, or lending a pool's quantity to other ensembles.
2. **Past that limit the cell still thrashes.** Its links hold 150 to 300 ms of data, leaders are found stuck and set aside, and their successors fare no better. The full job had 13 such cases and 229 elections. The bit by which a node tells clients that it is crowded looks only at its processors, so a full link does not set it.
3. **A connection answers in order.** Each of the two faults above slows a third of the orders, and so all that share a connection with them. That is why the total falls to three times the pool's rate. Only more connections, or quick refusals, can change it.

## Wrong guesses

- We took the first poor run at 8,000 for the new window's doing. The same binary then had the best run of all.
- We expected the remedies that worked on one machine to carry over. There the hot leader is short of CPU, and here it is short of network.
