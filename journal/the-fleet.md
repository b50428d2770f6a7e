# The fleet on separate machines

## The questions

On one machine, forty nodes reach half the peak of five, because they share the same cores and each packet carries less. That machine cannot answer these:

1. **Does the new store survive real power cuts?** The fault disk of `tutti chaos` replaces the file system, so the store's own system calls have never lost unsynced writes. Ten servers in five zones, which are two cells, can answer that.
2. **Does the peak of writes grow with the fleet?** The aim is 6.4 times from 5 machines to 40. That takes 40 servers. They also run as eight clusters of five, and with 0.2.0, so that all figures come from the same machines.
3. **Does the brief's size hold when packets are the limit?** Each client talks to every node, so a packet to one of 200 nodes carries a fifth of what it does with 40. We run 200 only if the second answer leaves that in doubt.

[The fleet's README](../bench/fleet/README.md) has the commands. The servers were two-core virtual machines in five zones, with the default lease. They were joined by tunnels, which took about half of the time
that a busy server's cores worked. Their speeds differ by up to a factor of two, and their hosts had other tenants: the mean server lost 3 to 9% of its time to them, and the worst 29 to 59%.

## First, on one machine

These are single runs of `tutti scenario` at 167dc99, on 32 cores, some of which other work was using. No answer was wrong in 43 million. [The earlier runs](runs/scale.md) explain each scenario.

| Scenario | Measure | Now | Earlier | Target |
|---|---|--:|--:|--:|
| `idle --quiet 40s`, 1,000 nodes | Until every ensemble serves, s | 18.5 | 23 | 60 |
| | Cores, all nodes | 3.5 | 6.2 | 8 |
| | A node's memory, MB | **52** | 36 | 40 |
| `fleet`: 1,000 nodes gain 40, while 10 freeze and 10 die | Seconds until all has moved; requests failed or unknown | 32; 4 | 21; 9 | |
| `gossip`, 200 nodes | Idle gossip, B/s a node | 5 | 5 | 1,000 |
| | A change reaches 99%; a burst does, ms | 13; 57 | 22; 118 | 250 |
| `freeze --trials 5 --watch 20s`, 40 nodes | Until all 102 ensembles are written, median; worst, ms | **276; 348** | 391; 413 | 250 |
| | Other ensembles' hold p99 while it is frozen; after it wakes, times that before | 1.0; **1.8** | 0.98; 0.92 | 1.5 |
| `rebalance`, 200 nodes gain 40 | Ensembles moved; seconds; failed requests | 3,280; 14.8; 0 | 2,605; 14.9; 0 | 500; 30; 0 |
| `rebalance --faults` | Kills; seconds; requests failed or unknown | 31; 56; 5 | 42; 66; 41 | |

The rebalance's hold p99 was 137 ms even before it began, so its latency says nothing. A node's memory includes about 32 MB of the program itself, which all share.

## Power cuts

Ten servers at 3f32e60 lost power 49 times in 193 s: one machine 11 times, a zone 20 times, and all ten 18 times. Each cut dropped what had not been synced, and the nodes started again a second later.
Two generators sent 60,000 reads and 20,000 writes a second, a quarter of those to pools. A third machine sent the load of `tutti chaos`, with baskets, scripts and a gateway.

**No acknowledged write was lost, and none of 18.8 million answers was wrong.** Every seat and each pool's sums were audited, and no view went backwards in 407 answers.
A cut of one machine or zone cost about 0.3 s, and a lone cut of all 3 to 4.5 s, one of them without power.

![Waits and rates through the power cuts](runs/power-cuts.png)

**The run found a fault in the brake on floods.** From second 119 to 132, one generator's pool was served at a trickle, which gave the longest outage, 11.6 s. We infer that its backlog had made it a flood at a new leader, which knew no pace of it.
Whoever is slowed keeps a backlog, so the mistake lasted. No run on one machine had shown it, since there a sale has one address, and the brake needs two. A closed loop of writes from two machines showed the same in its first two seconds:

| Ten servers, one run each | Thousand winning writes/s | Hold p99, ms | Requests refused |
|---|--:|--:|--:|
| As it was, twice | 200; 287 | 136; 55 | 12,278; 19,104 |
| **An address earns as much as any other of its user, and nobody becomes a flood within 5 s of an election** | 271 | 57 | 0 |
| No brake | 294 | 39 | 0 |

That load began after the 5 s, so the gain is the first rule's. The second has a test in `fair`. Its price is that a flood which begins just after an election runs free for that long.

## From 5 machines to 40

The same 40 servers ran as eight clusters of five, and as one of 40, with each version in turn. Eight eight-core generators each kept 4,096 writes under way for 10 s, on 900,000 seats with the default skew.
A figure for five is the mean of the eight clusters. The new version is 5ebc3c8, and its records on 40 machines were checked across generators. No answer was wrong.

| Thousand a second, three runs | 5 machines | 40 machines | Ratio of medians |
|---|---|---|--:|
| **Winning writes** | 127, 125, 126 | 774, 757, 660 | **6.0, a miss** |
| With the holds that lost | 236, 232, 234 | 1,845, 1,803, 1,518 | 7.7 |
| Winning writes of 0.2.0 | 84, 81, 78 | 478, 473, 440 | 5.8 |
| Winning writes, with even demand | 156, 139, 137 | 893, 898, 896 | 6.5 |

0.2.0 refused 0.6 to 4.3% of its requests, so its figures do not meet the rule of 99.9%. The new version refused 106 in all with the default skew, and up to 0.2% with even demand.

**We guessed** that packets would be the limit, and they are part of it: with two workers for each generator, and so twice the packets, 40 machines reached 649,000. But most of the miss is the load's.
Eight times as many fans race for the same seats, so 58% of their requests lose, against 46%. With 7.2M seats the share was 46% again, and six generators each won about 100,000 a second, which would make 6.3 times.
We stopped the other two before their audits had ended, so those runs do not count. With 8,192 writes under way for each generator, 2 to 4% were refused.

Nodes were set aside 18 times in 24 runs at the peak. We did not check whether those were the ones that their hosts were starving.

**The brief's load** ran on the 40 machines for 40 s, with a tick of 5 ms. No request failed. The hold p50 was 9.7 ms and its p99 37 ms, which is 2.0 times the p99 of a bare echo at about the same rate of packets.
So the peak of 600,000 needs no more than 40 machines. But the tail is at its limit there, and nothing had yet tried TLS, gateways, a cut zone or new machines on cells. That left the brief's size in doubt.

## 200 machines

This ran once, at 8be21c8, with TLS and passwords. Fifteen eight-core generators sent the brief's load with a tick of 20 ms. Each also ran a gateway, with a sale of its own at 1,100 requests a second.
**No answer was wrong, in 308 million.** No view went backwards in 9,883 answers, and all 240 nodes agreed at the end. The generators' clocks were within 21 ms, and the check allowed 50.

| Phase | s | Hold p50 / p99 / p99.9, ms | Read p99 | Not applied | Unknown | Longest outage, ms | Elections |
|---|--:|--:|--:|--:|--:|--:|--:|
| *A bare echo, just before* | 10 | *9.1 / 27.1 / 51* | | | | *232* | |
| A cold start | 11 | 16.3 / 99.3 / 162 | 64.5 | 0 | 0 | 229 | 0 |
| **Quiet** | 29 | 15.2 / **48.6** / 79 | 43.0 | 0 | 0 | 256 | 0 |
| A leader of 100 ensembles is frozen for 8 s | 18 | 14.2 / 37.9 / 56 | 32.8 | 0 | 39 | 380 | 100 |
| The root's leader is without power for 8 s | 19 | 14.0 / 47.6 / 94 | 34.8 | 0 | 27 | 263 | 22 |
| A zone is cut off | 15 | 13.2 / 50.2 / 180 | 57.3 | 0 | 1,456 | 637 | 834 |
| It is healed | 13 | 14.2 / 48.1 / 133 | 35.3 | 0 | 0 | 662 | 0 |
| 40 machines are added, and 3,375 peers move | 52 | 16.6 / 74.8 / 705 | 70.7 | 3,214 | 0 | 920 | 4 |
| All 240 are without power for 5 s | 15 | 31 / 4,915 / 5,046 | 4,981 | 4,919,377 | 10,535 | 10,020 | 4,306 |
| The sale has resumed | 28 | 17.7 / 51.7 / 82 | 42.5 | 0 | 0 | 338 | 0 |

![Waits and rates through the sale](runs/fleet.png)

- **The quiet hold p99 is 1.8 times the echo's,** against an aim of 2. [The rehearsal](runs/rehearsal.md) had 4.1 without TLS, but on other machines, whose echo was quicker.
- **The peak was 572,000, 601,000 and 609,000 winning writes a second,** against an aim of 600,000. From 0.05 to 0.12% of the requests were refused. That is less than 40 machines reach without TLS.
  Each generator's packets go to 200 nodes, and we infer that their tunnels are the limit. In all three runs the same five generators had a p99.9 of about half a second, and nearly all the refusals. They were every third one, which suggests where their machines stood. We did not check that.
- **The freeze missed the 300 ms** that is asked on one machine. Here the network alone stalled for 230 to 260 ms.
- **All refusals during the move were one generator's,** in one second. It fell behind for about six seconds, which none of the other fourteen did. We did not find out why.
- **`rebalance --wait` took 58 s,** until after the power cut. The peers had long moved, and it waited to give leaderships to nodes that were set aside. That happened 29 times in eight minutes.
- **Through the gateways,** the hold p99 of a median quiet second was 39 ms. Until all the power was cut, none of their requests was refused, and 35 writes were unknown.

## A thousand nodes again, after the fixes of 0.3.0

These are single runs of `tutti scenario` at 4b16ce89, with 1,000 nodes and a lease of 5 s. Other work shared the 32 cores, and the load average passed 600. No answer was wrong in 10.7 million.

| Scenario | Result |
|---|---|
| `fleet` | 40 nodes joined while 10 froze and 10 died. All had moved after 36 s, and 8 requests failed or were unknown. |
| `gossip` | A change reached all in 309 ms, and a burst in 550 ms. We cut off the run's second half, which only times a naive design. |
| `freeze --trials 2` | The frozen node's ensembles were written after 3.2 and 3.5 s, with one election each and none elsewhere. Other ensembles' hold p99 rose 1.8 times meanwhile, which misses the target of 1.5. |

On five nodes, the full on-sale also ran through a freeze of 5 s. Its longest outage was 334 ms, and none of its 31 million answers was wrong.

## A thousand nodes in 0.5.0

These are single runs of `tutti scenario` on 20 and 24 cores of a busy machine, and both ended with every answer right. [The other scenarios](runs/release-0.5.0.md) ran earlier, when these two were cut off.

| Scenario | Commit | Result |
|---|---|---|
| `gossip --nodes 1000 --lease 5s --trials 3 --pause 10s --quiet 5s` | 1c2efad5 | An idle node gossips 5 bytes a second. One change reached all in 208 ms, and a burst of 503 in 285. With no push and a fifth of the messages lost, it took 26 s. A node that had been cut off caught up with one message. 2.2 million answers were checked. |
| `rebalance --faults --quiet 3s`, in which 200 nodes gain 40 | bb3f07e6 | 3,280 ensembles moved in 69 s, through 42 kills that met 2,950 changing views. No view went backwards in 921 checks. Of 15.7 million requests, 99 failed or were unknown, and the longest outage was 2.7 s. |

We left out the gossip run's second half, which only times a naive design, by an edit. With it, an earlier run of 1,000 nodes was killed, and we suspect that it ran out of memory at 128 GB.
