# The node's lock

**The problem.** Five nodes on 16 cores peaked at about 100,000 writes a second, 7 times etcd against a target of 10, with a third of the cores idle.
Each node's one lock was held nine tenths of the time. [We had concluded](hot-path.md#what-was-left) that the core must be divided, with a share
of the ensembles and a lock for each part.

**Why we did not.** The simulator runs the core as one thread, which is why its million seeds say something about production. A divided core would
have had a group commit, leases and an outbox shared between threads, and no simulator for that. So first we asked what the lock was held *for*.
`perf` over all five processes said: mostly for waiting on memory.

**Conditions.** 32-vCPU AMD EPYC VMs, servers on 16; `cd bench && go run . -duration 6s peak-writes` unless said otherwise. Only figures in one table were
taken together. Shares of CPU are from `perf record -g`, some on an Intel VM. The final tables are in [docs/performance.md](runs/performance.md).

## 1. Wait for many loads at once (230f40d)

A request follows a chain: the peer, its leadership, a page, the page's slots, the record. Nearly every link misses the cache. An earlier attempt
to warm it looked each key up before taking the lock, and was *slower*. We had blamed cores fighting over lines. The likelier reason is that a lookup
waits for each link just as the real one does, so the waiting was merely done elsewhere, and the lookup done twice.

Now 16 requests of a pipeline, or 16 messages of a frame, are decoded first, and the chain is walked one link at a time for all of them, with the
processor's prefetch instruction. That takes ten lines of assembly, since Go does not offer it. It decides nothing, so it cannot be wrong.

The same commit took three things that the profile showed and that we had not guessed:

- Sorting a checkpoint was 12% of all CPU. Keys share long prefixes, so every comparison missed the cache twice. It is now a radix sort on
  seven bytes at a time, at about 4%.
- Every acknowledgement allocated its message: a quarter of all bytes allocated.
- A log whose checkpoint was late was copied whole each time it grew.

| Thousand winning writes/s | Run 1 | Run 2 | CPU µs a write |
|---|--:|--:|--:|
| before (52de5bc) | 98 | 108 | 113, 102 |
| prefetching and the three above | 138 | 146 | 80, 76 |
| and direct socket calls (below) | 132 | 141 | 83, 78 |
| and huge pages by `madvise` | 136 | 132 | 78, 83 |

Huge pages had been worth 13% before. Now they are worth nothing, and stay out.

## 2. Do not tell the scheduler about sockets (ef28ff2)

A tenth of the CPU was the kernel switching threads. Go reports each system call to its scheduler, which hands the processor to another thread
when a call takes 20 µs; a send on loopback often does. Package `direct` makes the calls raw. We expected a higher peak, and as the table shows got none.
It is kept for a quiet node, where one pair of runs gave a hold p99 of 1.73 ms against 1.95, and 102 µs of CPU a request against 123. That is thin evidence.

## 3. Take turns fairly (fec9393)

With the lock's work cut by a third, a third of the cores were still idle, and under a flood other clients' reads waited 160 ms. The lock is fair between
*goroutines*. A node had 16 clients, each getting 64 writes started in a turn, and four peers, each getting one frame done in a turn. So leaders started writes faster
than followers were allowed to apply them, and the queue stood in the sockets between nodes. Now a turn takes all the frames that have arrived, which also gives
the prefetching more to work with. In the same commit, a client whose input keeps coming yields after each buffer, instead of after Go's 10 ms.

| Alternately | Before (8f521f9) | After |
|---|--:|--:|
| Peak, thousand winning writes/s | 153, 146, 145 | 190, 184, 183 |
| Peak of the mix, thousand/s | 2,294, 2,355 | 2,361, 2,416 |
| Bystanders' read p99 through a flood, ms | 168, 160 | 40, 38 |
| Bystanders' hold p99 through a flood, ms | 256, 211 | 80, 104 |
| Memory of five nodes in the flood, MB | 945, 998 | 1,146, 1,168 |

## 4. The generator, and the first tenth of a second

The full load's first second had a hold p99 of 50 to 140 ms, and we had put that down to the nodes' touching fresh memory. Part was the generator: it began with a
2 MB heap and collected a dozen times in 200 ms. It now reserves its heap first, and its lag at the 99th percentile fell from 2 to 14 ms to about 1.

A spike of 30 to 60 ms remains in about the first 150 ms. It is not page faults (2% of the nodes' samples), the disk (the same in `/dev/shm`) or the collector (the same with
`GOGC=800`). In the first 50 ms the nodes get only half to three quarters of their later CPU, so we suspect that the VM's scheduler is slow to spread threads over idle cores. Not proved.

Ticks of 500 or 250 µs instead of 1 ms, or 16 workers instead of 8, did not bring the read p99 near 2 ms (one run each, on a busy host).

## 5. Restart (a35362d)

Loading 10M keys used one core. Ensembles are independent, so the store now scans ranges of them on all cores: back and caught up in 7.3 s, where it had been 17.2 (one run each).

## What is left

A read's p99 under the full load is 2 to 3 ms in a typical second, of which the generator's own lag is 1. A quiet hold crosses the network twice where the floor crosses it once,
and on one machine five syncs queue for one disk. One core of decisions is still a node's limit, at about 190,000 writes a second applied, three times what the brief asks of the whole fleet.
