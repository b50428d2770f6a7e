# The hot path

How the main job got faster after [the baseline](baseline.md), and what did not help. The final tables are in
[docs/performance.md](runs/performance.md).

**Conditions.** A quiet 32-vCPU AMD EPYC VM; five nodes on 16 vCPUs and the load on the others. These are working figures: **one run
each, of 6 to 12 s from a cold start**, so differences under 10% mean little, and only figures in the same table were taken together.
The loads are those of `bench/`: *latency* (20,000 requests/s), *full* (1.5M reads/s and 60,000 writes/s) and *peak-writes*.

## 1. The store's log

At the baseline, Pebble's commits and compactions were 22% of a node's CPU under the full load, and 45% under writes alone.

| | Hold p50, p99 at 20,000/s | Cores then | Peak writes/s | Cores then |
|---|---|---|---|---|
| Pebble's own log (11f1f27) | 1.47, 2.21 ms | 3.1 | 93,700 | 13.0 |
| A log of our own (1879905), and frames written by whoever flushes (bcec5cb) | 1.12, 1.70 ms | 2.4 | 90,700 | 11.6 |

Three alternating runs later confirmed the trade: our log had the lower p99 at full load in every pair (119 ms against 139), and a peak of
writes 6 to 10% *lower*. Kept for the latency and the CPU; [storage.md](storage.md) has the design. We expected the peak to rise, and it did not: the
nodes were not short of CPU. Nor of disk: later, with the data in `/dev/shm`, the peak was 107,000 against 114,000.

## 2. Frames

System calls were a quarter of the CPU. Every read from a client's socket became four frames to followers.

| A node sends | Hold p99 at 20,000/s | Full load: hold p50, read p99 | Peak writes/s |
|---|---|---|---|
| at once | 1.81 ms | not held | 98,500 |
| once during a sync, and at its end | 1.76 ms | 6.6, 124 ms | 100,800 |
| only at the end of a sync | 1.84 ms | 4.2, 58 ms | 104,600 |

Chosen (7daaa34): only at the end of a sync, if that sync is of more than about four writes; otherwise at once. The same commit stopped
ticking a peer after every write, which was 6% of the CPU, and caches the end of a lease. Also tried: at most one sync a millisecond
when busy. That gave 8% more peak and 6% less of the mix, and was dropped.

`tutti dev` used to give each of five nodes 6 threads on 16 cores. With 3, the full load was held for the first time.

## 3. Background work

Pebble compacted eagerly, to speed up reads that we never make, and a compaction took a whole core of a node's three. Now it compacts only
to reclaim space, and that and the checkpoints work a fifth of the time unless they fall behind (2b210d6). Under the full load, hold p50
fell from 5.4 to 2.5 ms and CPU from 12.3 to 11.3 cores. The p99 of 12 s barely moved, 53 to 43 ms, yet over 45 s it was 9.7 ms. That is how we
learned that the tail is the cold start.

## 4. Reads behind writes

A read that met an uncommitted write waited for it, as designed. But replies leave a connection in order, so it held up every read behind
it, and the hot row nearly always has a write under way. The sign was that reads and holds had almost the same p99 in every second.

The leader now remembers what uncommitted writes replaced, and answers from the committed state (ddfa01d). The danger is the promise that
timeouts are final: a read may pass a write only until that write's client can have been told of a timeout, which the leader knows, since the
deadline is on its own clock. A connection with a write outstanding passes nothing. One trap was found by reasoning: `WATCH` of an absent key
could have been stamped with an uncommitted delete, and so have missed that very delete.

In a typical second of the full load, read p99 went from about 8.5 to 5 ms, and hold p99 stayed near 10 (different runs). That is less than we hoped:
the rest is queueing for CPU, with the nodes three quarters busy and the generator sending each millisecond's requests at once.

## 5. Overload

At four times the peak, the nodes held, but the Go client queued writes until they were too late to start. It now refuses a write at once when
a node's answers have stayed slow and more are waiting than the node answers in 125 ms (e2245e4).

| | Useful writes, of peak | Hold p50 | Outcome unknown |
|---|---|---|---|
| before | 62% | 1,835 ms | 50,239 |
| after | 117% | 130 ms | 0 |

Its first form also refused writes after a mere pause; see [bugs.md](bugs.md).

## 6. Memory

With 9.9M keys a node had 1.7 GB live and 3.4 GB resident, because Go lets the heap double. The keys hold no pointers
([key-table.md](key-table.md)), so collections are cheap, and a large heap now grows by a quarter between them (a68f597).

## What did not work

- **Warming the cache outside the node's lock** (0d9d3c3, removed in beee8b3). At the peak of writes the profile shows the lock held about 90% of the
  time, much of it in cache misses, so we looked each key up before taking it. Peak: 91,900 and 99,500 with, 108,200 and 106,800 without.
  Our guess is that the lines are fought over by cores, and not merely cold.
- **`GOGC=400`.** The full load's tails got worse: read p99 532 ms against 120. The stalls come when a heap grows, in the first seconds and when holds
  first expire. We take them for the cost of a VM's touching memory for the first time, in the nodes and in the generator, but did not prove it.
- **Huge pages for the heap,** by `madvise`: 114,000 writes/s against 101,000. Not kept: it needs the addresses of Go's heap, and a page fault can then
  stall on compaction of memory, which is why Go stopped doing it.

## What was left

At 5413593, on a contended host, the peak of writes was no higher than the baseline's: 88,400 against 87,600. It used 10 to 11 of 16 cores, and we
thought that the cure was several cores of decisions in a node. [The node's lock](node-lock.md) says what it turned out to be.
