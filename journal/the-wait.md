# Where a hold's tail went

**Problem.** With each of five nodes on one core, the hold p99 was about twice af427d5's, and a search had found no commit to blame. On 40 two-core VMs it was 38 ms or more, and a flood of writes took it
to 600 (earlier measurements). The goals are 0.7 times af427d5's, and half on the VMs. **Neither is met yet.** This is what has been found so far.

Figures marked *working* are single runs of 8 to 12 s on a 32-core Intel VM, made to choose between ideas. The rest were taken in turn on machines that ran nothing else, though their hosts were busy.

## Checkpoints were not paced

The p99 of single seconds was 3 ms in some and 13 in others. An execution trace (`/debug/pprof/trace`) showed checkpoints running for 10 ms at a stretch, where they should rest after 0.2.
A commit asks for haste when the log is three quarters full. A checkpoint begins because the log is full, and decided against haste just before it replaced that log. Under load a commit nearly always fell between the two.
The pacer now looks at the log itself (362c860). On one core each, the p99 fell from 6.8 to 8.1 ms to 3.6 and 4.5, against af427d5's 5.3 (working). With 16 cores it made no difference.

We had expected the sum of many small costs, as in [write-cost](write-cost.md), and had looked only at profiles of CPU. Those cannot show when the work is done.

## A small heap was collected every three seconds

A node had 40 MB live and made 11 MB of garbage a second, mostly pages of keys. Each collection held requests up for 7 to 20 ms, and the first second of a sale had several.
A heap now grows by at least 128 MB between collections. At the full load the first second's p99 was 5 and 6 ms, against 11 and 30, and the whole run's 3.9 and 4.0, against 6.1 and 19 (working). On one core we saw no difference beyond noise.
The price is about 60 MB more for each busy node. `tutti dev` leaves Go's default on clusters of over 16 nodes.

## Fewer packets

On 40 two-core VMs under the full load, a node sent 4,900 frames a second, and its machine 27,000 TCP segments, counting those of the network's tunnel. We tried fixed pauses, changed every 8 s during one sale:

| Pause | Segments a second | Hold p50, ms | Hold p99, ms, in four turns | At the peak, thousand holds/s |
|---|--:|--:|---|---|
| None | 26,500 | 25 | 81, 83, 93, 100 | 102, 120 |
| 6 ms between frames on a link | 17,600 | 25 | 71, 73, 81, 83 | 179, 182 |
| And 3 ms between syncs | 17,500 | 25 | 56, 61, 62, 72 | 173, 180 |
| 12 ms, and 3 | 13,400 | 32 | 52, 53, 73, 78 | 176, 202 |

One pause for the whole node did about as well as one for each link, but would also hold up a link that is idle. A fixed pause would be pure loss on a quick network, so it must follow some measure.

| The gap follows | Verdict |
|---|---|
| The time for a commit | It includes the gap, so a quick fleet would become nearly three times as slow (reasoned). |
| The shortest round trip | That is distance, which no batching shortens (reasoned). |
| The time that heartbeats spend in queues | It settled at 3.5 ms, with 16% fewer segments. p99 55, 55 and 58 ms, against 58, 65 and 73 at f0aa786. |
| Twice that (0d0e1a5) | It settled at 5.4 ms, with 28% fewer. p99 45 and 59 against 67; the p50 rose from 20 to 23. But on five nodes with busy neighbours the p50 was 16 ms, against af427d5's 4. |
| **And only with more than four neighbours** | Kept. Five nodes have no gap. With the 15 to 19 neighbours of those VMs it is the same as the last, but was not run there again. |

With twice the queueing, 14 s of too many writes took the sale's hold p99 from 53 to 148 ms, with no failed request, election or set-aside. Another fleet, without a gap, had gone from 50 to 565 ms, and set four nodes aside. Four freezes cost 291 to 435 ms.

Sending a write at once only to two followers was not built. Frames are already shared by several writes, so we reckoned on 28% fewer of them, and a commit would wait for the slowest of three, not the third of five.

**Limits.** Nothing between 5 and 40 nodes has been measured with a gap, nor 40 on one machine. A fleet whose distances differ within one zone takes the difference for queues, and keeps a gap on busy links for ever.
Pings wait in the gap too, and add to every neighbour's lag alike. The simulator has no gap.

**Not a lost hold.** In one of those runs two generators reported lost holds. Our script had wiped the disks and founded the next cluster at the same addresses while they were still making their final check, and the answers came from that one.

## Where it stands

| Five nodes, in turn | Before | Now |
|---|---|---|
| Full load, hold p99, against f0aa786 (five runs, at 0d0e1a5) | 41 ms (25–49) | 17 (9–39) |
| Peak, thousand winning writes/s, in the same runs | 158 (145–164) | 156 (135–163) |
| Full load, against af427d5 (four runs, at f7cf0a2) | 28 ms (16–32) | 34 (13–40) |
| One core each, two fifths of that load, in the same runs | 11.7 ms (10.2–14.8) | 12.3 (9.3–18.7) |
| And with busy neighbours | 154 ms (129–178) | 176 (148–246) |

The cores waited for their host for up to 8% of the time, so only the first row is beyond the noise, and barely. One of those runs at the full load had 68 handovers, which we have not explained.

## What is known of the rest

- **On the VMs, reads alone take 10 ms at the median and 25 at the p99.** A generator sends 20 ms of requests at once through one tunnel, and holds are in the same bursts.
- **At the peak of writes the node's lock is nearly always held:** 27% of a node's CPU is receiving and 19% submitting, of 2.1 cores. A key is hashed several times on its way. Checkpoints take another 17%.
- **The stall at that peak, about 7 s in, still causes elections** in one or two runs of five, before and after. In one trace a commit ran for 42 ms without a pause while a collection waited. We suspect the copy that grows a late log's buffer.
- **At the full load the profile is flat:** the scheduler has 13%, sockets 15%, prefetching 10% and the reads themselves 17%.
