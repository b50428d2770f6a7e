# A shorter path for a write

## The problem

A winning write cost 37 µs of CPU on five nodes, where an earlier prototype spent 6.5. The aim was half of that CPU and twice the peak. **Both are missed.**
The plan had been a new front end for frames, followers that work by the batch, a loop for each shard, and pages outside Go's heap.
A profile at the peak, on 16 quiet cores, showed how little each could win. It includes the one refusal that comes with each write.

| Share of the nodes' CPU, before | % |
|---|--:|
| Four followers | 24 |
| The leader: running, its table, encoding, the lane | 19 |
| Trial runs | 8 |
| Syncs and the snapshot | 8 |
| Sending packets | 7 |
| Prefetching for requests, which is waiting for memory | 5 |
| Acknowledgements | 5 |
| **Parsing, dispatch, copying arguments and making replies** | **6** |
| Go's scheduler | 4 |
| Moving a growing heap to huge pages | 3 |
| Ticks | 2 |
| Receiving, and the rest | 9 |

## Results

The two versions ran in turn on 32 cores, each with its own `tutti bench`: three times with five nodes, and twice with forty. Other guests took up to 5.6 of the host's
cores, most of all in the first pair. In the open loops both generators [kept off the disk's core](tail-of-reads.md). "Now" has all of 0.5.0 so far, such as frames and asynchronous commits.

| Median (range) | 0.4.0 | Now | Ratio | Aim |
|---|--:|--:|--:|--:|
| Peak of writes, thousand a second | 275 (271–276) | 335 (301–346) | 1.22 | 2 |
| µs for each | 39.4 (39.3–39.8) | 37.5 (36.7–38.2) | 0.95 | 0.5 |
| Full on-sale: hold p50, ms | 3.8 (3.7–6.1) | 2.8 (2.6–4.0) | 0.73 | |
| Hold p99, ms | 8.3 (7.9–16.4) | 6.7 (6.0–10.8) | 0.81 | 0.4 |
| Read p99, ms | 3.6 (3.3–9.5) | 2.5 (2.0–4.8) | 0.69 | 0.3 |
| A quiet hold's p50, ms | 1.53 (1.46–1.57) | 1.41 (1.41–1.55) | 0.92 | 1 |
| 40 nodes: hold p99, ms | 22.0, 26.1 | 21.8, 19.2 | 0.85 | 0.5 |
| 40 nodes: peak of writes, thousand a second | 134, 137 | 180, 179 | 1.32 | 2 |
| µs for each | 107, 105 | 81, 81 | 0.77 | |

Frames had already raised the peak by 16%, so the changes on this page add only a little to it. On a quieter host, and with the checksum that was later taken back, single runs gave
372,000 to 397,000 writes at 33 to 35 µs, against 302,000 at 38.1. The hold and read p99s were 4.4 and 1.8 ms there, against 10.6 and 8.3 with 0.4.0's generator on the disk's core.

With both versions running at once on five busy cores, a write under TLS cost 62 µs against 72, and an order 893 against 945. The table's layout has not changed, so a key's memory was not measured again.

## What each change gained

The development machine was busy, so these are shares of profiles, from one run each.

| Change | By itself |
|---|---|
| **A likely winner has no trial** (`resp/trials.go`). Each winner that a trial finds lets the connection's next twelve compare-and-sets go without, and their keys' hashes go with them | Trials fell from 8.1% to 2.4%. Losers now run in the lanes, which took about 3 of that back |
| **A round of ticks reads only the peers that are due,** and prefetches those | 1% for the search alone. It is most at moderate rates, where nearly each write leads to a tick |
| **Two checks for nil** read cache lines that nothing had prefetched. Only a profile by line shows that | 1.2% and 1.0% |
| **A crowd's writes run at once,** and only their packets wait (`resp/submitter.go`). Lone writes used to be queued in parties, with which their connections had to catch up | None. It replaces a mechanism. With nothing at all in its place, 512 connections that did not pipeline cost 4 and 12% more |
| **The compiler's profile** is recorded again, and now has orders | Not measured by itself |

A connection that only loses still has all its writes tried, so a sold-out row takes no lane's lock. The steps of an order already had no trial. They gain only from the other rows.

## A checksum, which could lose five disks

Each follower hashes a write's keys, the new records and the ones that they replace ([L13](l13-damaged-writes.md)). That is 4% of all, so we had the leader send a checksum in its place.
That finds any damage to the write, and we reasoned that damage to a follower's old value would simply be overwritten.

An independent test flipped one bit of an old value **at the leader,** and then overwrote the key. The leader's note of how the digest had changed was wrong, and the followers took its word.
So all five saved a digest that their keys lacked, and all five refused their disks at the next start. The hashing was never only a check of the message.
It is four independent calculations, and so keeps one machine's fault on that machine. It is back, and `table.TestNoDamageToAnOldRecordReachesAFollowersDigest` holds it there.

## Followers that apply by the batch

In "ensemble: try followers that apply their writes by the batch", a follower only logs a write and appends it to its peer's backlog. It applies 2 KB at a time, with all their keys prefetched together.
Beside the same code without it, followers fell from 19.5% to 16.9%, but the snapshot, which must catch up first, rose from 1.9% to 3.4%. The cost of a write was 53 µs against 51, which is within the noise.
A batch touches nearly as many cache lines as its writes did one by one, since they are scattered over the ensemble's keys. It also depends on the checksum, and lets the counts of room lag. It lost.

## A loop for each shard

In "node: try a loop for each lane", each lane has a goroutine that takes all that has queued for it, prefetches for that, and runs it under one hold of the lock.
Connections then only parse. In a second form, the writes and acknowledgements of other nodes go to the loops as well.

| | Lanes | Loops for requests | Loops for all |
|---|--:|--:|--:|
| 16 quiet cores, with the checksum: thousand writes a second | 388, 397 | 413 | 409 |
| µs for each | 33.3, 33.3 | 32.1 | 32.7 |
| Three runs in turn on another host: thousand a second | 301, 346, 335 | 298, 334, 329 | |
| µs for each | 38.2, 36.7, 37.5 | 38.3, 37.5, 37.6 | |
| 40 nodes: thousand a second | 180, 179 | 177 | |
| Their hold p99 at a third of the full load, ms | 21.8, 19.2 | 25.1 | |
| Four busy cores: µs for each | 45, 45 | 45, 46 | 45, 54 |
| There, on 512 connections that do not pipeline | 180, 179 | 188, 193 | 165, 175 |

**The loops lost.** The gain of the first runs did not repeat, and the trial is not even right: a read could overtake a queued write of its own chain. Go does not keep a goroutine on one
core, so a loop keeps no cache warm. It only makes steps larger, and a node that is saturated has large steps anyway.

## Not built

| | Why not |
|---|---|
| A front end of its own for frames | All the machinery that it would replace is 6% of a write, and 9% of the full on-sale. A lean one might save half. Scripts, streams, tunnels and logins need the present connection, so it would have been a second path, and not a replacement |
| Deleting a node's plain commands | Each connection begins with them, and streams keep to them. The rest is shared with gateways. About a hundred lines would go, and most tests of `resp` and of the audit would have to be ported |
| Pages in memory that Go does not manage | Allocation is 3.7%, the collector 1.0% and page faults 0.7%, and not all of that is for pages. Replies and scripts point into pages after the lock is gone, so a mistake would give wrong answers. With no huge pages at all, the peak and the p99s were the same |
| One record of uncommitted writes | `tail` and the feed cost an ordinary write nothing, since they are kept only while a member is in doubt or somebody subscribes. One record would have to copy keys, as they do and `undo` does not |

## Forty nodes

At a third of the full load, 40 nodes on 16 cores spend their time as follows: 19% in Go's scheduler, 18% on the sockets of clients, whose packets have about four reads,
18% on syncs with the frames that follow them, and 8% in Go's monitor thread. Any system call that may block wakes that thread, which then looks round every 20 µs until the process is idle.

| Trial | Gain | Why not kept |
|---|---|---|
| `GODEBUG=schedtrace=2000000000`, which happens to keep that thread from being woken | 14% of the CPU of five lightly loaded nodes, and 2 to 7% of forty. **Their hold p99 was 14.2 and 11.9 ms, against 19 to 22,** and their read p99 4.1 and 3.6, against 7 to 9 | It rests on an accident of the runtime, and a call that does block then holds a processor for up to 20 ms |
| One of Go's processors for each node | 181,000 writes against 195,000 | Before the commits were asynchronous it gained much. Now it does not |

We then tried a sound way to the first gain, in `a98e6f09`. It takes each sync's blocking calls off Go's processors, to a thread like the beacon's. Fifteen lightly loaded nodes used 6 to 7% less CPU, and five used 4 to 11% less, in runs on a noisy machine.
That did not pay for a second piece of code that the runtime cannot see, so we took it out. We did not measure the p99 of forty nodes with it.

## The distance to the roofline

A write is still nearly six times as dear as the prototype's, and twelve times the estimated floor of 3 µs. Prefetches, which wait for memory, are 6% of the profile, and no other line has 1%.
`BenchmarkWrite`, which has no sockets, disk or clients, already takes more than the prototype's whole cost. That goes on what the prototype lacked: digests
that are worked out five times, room and credit, old entries for reads, receipts that name a view and a lease, and 4,096 ensembles with over 2 KB of state each.

With one processor for each node, and so a mostly idle machine, a write cost 32 µs in a run in which it cost 43 with three. So up to a quarter comes of cores that share caches and
execution units. Halving the rest would take fewer full copies, such as followers that keep only a log. That changes elections and repair, and was not tried.
