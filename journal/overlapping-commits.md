# Stalled disks, the log and its echo in one call, and commits that overlap

**The problem.** An earlier profile found that a hold spends nearly three commits' time in its node, since it waits for the running sync at both the leader and the followers. It also found reads stalled by disks. There were three steps to try. The first needed no change, the second is in, and **the third was not built: commits do not overlap.**

All figures are from five nodes of `tutti dev` on 16 cores, with `tutti bench --duration 4s` on 16 others, and one virtual disk. The commits before and after "store: submit a frame and its echo in one call" ran in turn, four times each. A cell has the median and the range, in ms.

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
- The tests of power cuts use a simulated disk, and so the threads. The queue is tested on the real disk, but not by cutting its power.

## What overlapping would need

This is a sketch, and nothing of it is proved. Three things count on there being one commit in flight.

1. **Recovery** takes a gap before a whole frame for damage. Each frame would have to name the last write that was durable when it was submitted. A gap at or below any such number is damage, and one above all of them is a hole, at which the log ends. Frames beyond a hole must never be read again once their numbers are used anew.
2. **The echo** has two slots, and says that the frame before its own is durable. With n commits in flight it needs n+1, and must give that same number.
3. **A small commit** extends a copy of the last frame, in the block that the one before has freed. That block is not free until the last frame is synced.

The outbox would need a queue of syncing batches, acknowledged in order. Measure an unsafe version first: a disk that takes flushes one at a time may gain nothing.
