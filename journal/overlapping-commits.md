# Stalled disks, the log and its echo in one call, and commits that overlap

**The problem.** An earlier profile found that a hold spends nearly three commits' time in its node, since it waits for the running sync at both the leader and the followers. It also found reads stalled by disks. There were three steps to try. The first needed no change, the second is in, and **the third gained nothing in two trials, so commits do not overlap.**

The figures of the next two sections are from five nodes of `tutti dev` on 16 cores, with `tutti bench --duration 4s` on 16 others, and one virtual disk. The commits before and after "store: submit a frame and its echo in one call" ran in turn, four times each. A cell has the median and the range, in ms.

## One stalled disk does not show

A throw-away edit made one node's `Store.commit` sleep through the first 100 ms of each second. That node leads a fifth of the ensembles and follows the rest, so a stall that showed at either would put 2% or more of the holds far above the calm p99.

| Reads; writes a second | Hold p99 before, calm | Stalled | Hold p99 after, calm | Stalled |
|---|--:|--:|--:|--:|
| 19,200; 800 | 2.2 (2.0–3.0) | 2.4 (2.2–2.5) | 2.3 (2.2–2.4) | 2.2 (2.0–2.4) |
| 600,000; 24,000 | 6.5 (6.3–7.9) | 7.1 (6.0–9.5) | 4.8 (4.0–5.6) | 4.3 (4.1–4.7) |
| 1,500,000; 60,000 | 9.9 (9.3–13.1) | 9.9 (9.1–14.1) | 10.4 (8.4–25.1) | 8.1 (7.7–9.6) |

In no run was a stalled p99 more than 1.3 times the calm one, for holds or for reads. The guess that the leader waits for its own disk was wrong: it sends a write before it syncs, and its acknowledgement counts like any other. The sales were shorter than a hold, so this says little of reads that meet an expired one. Nor does it cover a disk that all nodes share.

## The log and its echo in one call

A commit woke a second thread for its [echo](l23-the-end-of-the-log.md), and blocked both in `pwrite` and `fdatasync`. Now `store/queue_linux.go` submits both writes with `io_submit` and `RWF_DSYNC`, and waits on an eventfd through Go's poller. The bytes, their places, and the rule that both writes end before the commit does are unchanged. So is the format.

| | Two threads | One call |
|---|--:|--:|
| Hold p50 at 800 writes a second | 1.46 (1.41–1.94) | 1.40 (1.38–1.49) |
| At 24,000 | 2.67 (2.53–2.72) | 2.27 (2.18–2.30) |
| At 60,000 | 3.36 (2.88–3.55) | 2.54 (2.53–2.69) |
| Read p99 at 24,000 | 5.0 (4.7–6.9) | 2.1 (1.9–3.3) |
| Read p99 at 60,000 | 6.0 (5.4–9.6) | 6.5 (5.0–10.1) |
| `BenchmarkCommit/1` | 0.31 (0.30–0.33) | 0.27 (0.23–0.28) |
| CPU seconds of the whole run, with the load and the kernel | 399 (396–400) | 370 (369–372) |

The tails at the full load did not gain, and the worst run was one of the new design's.

- io_uring was not tried, since containers commonly forbid it.
- The threads remain for other systems, for files that go through the cache, where the kernel would make the writes one after the other, and for a kernel that refuses the queue.
- A system that took the call but ignored its flag would lose data in silence. So the queue is used only if a write with unknown flags is refused.
- `RWF_DSYNC` covers only its own bytes. That is enough, since a start writes a doubtful last frame again, and never counts on a later sync to save it.
- A write that lengthens its file takes the threads. An independent review recalled that ext4 synced the new length of such a direct write only from Linux 6.7 on. No such kernel was at hand to try.
- Single writes go through the queue too. That deleted the store's calls of private functions of Go's runtime, which had only made the threads cheaper.

### Cutting the power under it

The queue was first taken out again, because the tests of power cuts have a simulated disk, and so never reached it. Killing a virtual machine would not do either, since its host keeps direct writes whether or not they were flushed.

`TestTheKernelHasFlushedEveryAcknowledgedCommit` stacks one loop device on another. The upper one leaves its writes in memory until it is told to flush, so the file under the lower one is what a power cut would leave. After each commit the test mounts a copy of that file, and opens the store. Without `RWF_DSYNC` it lost the very first commit, in 3 runs of 3.

### On five machines

The question for separate machines: does a cluster whose nodes all lose power at once, many times and under load, lose an acknowledged order? And with a disk for each node, does one slow disk stay hidden?

Five virtual machines of two cores ran commit da5a2a60, and a sixth ran two copies of `tutti bench` for 230 s: 2,000 writes a second with `--basket 3`, and 8,000 without. All five lost power together 28 times, and started again a second later. Both audits found every answer right, with 351,590 seats sold, and no disk was taken for an old one. The nodes were down or starting for much of that time, so most requests were refused. These cuts drop what is in the machines' caches, but keep direct writes, so they test recovery and not the flush.

One disk was then capped at 100 operations a second, beside 2,000 writes a second. Over 16 seconds each way, the median second's hold p99 was 22.1 ms before and 22.9 ms with the cap, and the worst second's was 60 and 68 ms. That node went on leading its fifth of the ensembles. The machines' traffic passes through tunnels on their own cores, so these times say nothing of a real network.

## Overlapping gained nothing

The commit "lab: probe what overlapping commits gain on a disk" has a program with no node in it. Records arrive evenly, and it reports how long they wait to be durable. These are medians of six runs on a quiet machine, as p50 and p99 in µs.

| Writers on the disk | A commit is | One in flight | Two | Four |
|---|---|--:|--:|--:|
| 1 | **the frame and its echo, each synced** | 403; 718 | 454; 885 | 580; 1,067 |
| 1 | both in one file, with one sync | 358; 650 | 383; 754 | 523; 1,029 |
| 1 | both in one write | 266; 505 | 311; 644 | 401; 779 |
| 1 | the frame alone | 261; 486 | 278; 613 | 399; 743 |
| 5 | **the frame and its echo, each synced** | 765; 1,525 | 887; 1,753 | 1,228; 2,403 |
| 5 | both in one file, with one sync | 675; 1,228 | 754; 1,513 | 997; 2,037 |
| 5 | both in one write | 519; 1,037 | 600; 1,197 | 738; 1,465 |
| 5 | the frame alone | 499; 955 | 555; 1,098 | 748; 1,500 |

Every further commit in flight made the wait longer, even for one writer. This disk seems to take its flushes in turn, so a second commit only queues there, as a smaller batch.

The commit "store: try overlapping commits, and commits without an echo" then put both into a node, with no regard for recovery. Five nodes had 16 cores, and each cell is the median and range of three runs, in ms. The host was short of processors during the first run of the threads and the last without an echo.

| | Quiet hold p50 | Full on-sale: hold p50 | Hold p99 | Read p99 |
|---|--:|--:|--:|--:|
| Two threads | 1.57 (1.44–1.90) | 3.87 (3.10–17.9) | 10.9 (9.3–55.3) | 7.3 (4.8–28.7) |
| **The queue** | 1.55 (1.46–1.66) | 2.62 (2.62–2.81) | 7.8 (7.6–7.8) | 5.3 (4.4–5.4) |
| The queue, with two commits in flight | 1.44 (1.34–1.47) | 2.81 (2.59–2.81) | 9.9 (9.1–19.5) | 7.0 (6.2–9.3) |
| The queue, with no echo | 1.29 (1.26–1.85) | 2.91 (2.33–13.4) | 7.3 (6.3–39.9) | 3.5 (3.1–23.8) |

The wrong guess was that the wait for the running sync could be had back. A disk that takes flushes in parallel, as some over a network do, might give up to a third of it. None was at hand.

The echo costs about a quarter of a millisecond. Putting both copies in one write would win nearly all of that back. But they would then lie side by side, where one fault takes both, and the guarantees promise two files. So that was not built.

The disk accounts for about 0.8 ms of a hold at the median, and 1.5 at the p99. The rest of the 7.8 ms is not the disk's.

## What a safe overlap would need

This is a sketch, and nothing of it is proved. Three things count on there being one commit in flight.

1. **Recovery** takes a gap before a whole frame for damage. Each frame would have to name the last write that was durable when it was submitted. A gap at or below any such number is damage, and one above all of them is a hole, at which the log ends. Frames beyond a hole must never be read again once their numbers are used anew.
2. **The echo** has two slots, and says that the frame before its own is durable. With n commits in flight it needs n+1, and must give that same number.
3. **A small commit** extends a copy of the last frame, in the block that the one before has freed. That block is not free until the last frame is synced.

The outbox would need a queue of syncing batches, acknowledged in order. Measure an unsafe version first: a disk that takes flushes one at a time may gain nothing.
