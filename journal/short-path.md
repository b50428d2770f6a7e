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

These are single runs on 32 quiet cores, each version with its own `tutti bench`. They include the asynchronous commits, and the checksum that was later taken back.

| | 0.4.0 | Then |
|---|--:|--:|
| Peak of writes, thousand a second; µs for each | 302; 38.1 | 397; 33.3 |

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
| 16 quiet cores: thousand writes a second | 388, 397 | 413 | 409 |
| µs for each | 33.3, 33.3 | 32.1 | 32.7 |
| Four busy cores: µs for each | 45, 45 | 45, 46 | 45, 54 |
| There, on 512 connections that do not pipeline | 180, 179 | 188, 193 | 165, 175 |

**The loops lost.** They gain a few percent at best, and the trial is not yet right: a read could overtake a queued write of its own chain. Go does not keep a goroutine on one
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
| `GODEBUG=schedtrace=2000000000`, which happens to keep that thread from being woken | 14% of the CPU of five lightly loaded nodes, and 7% of forty | It rests on an accident of the runtime, and a call that does block then holds a processor for up to 20 ms |
| One of Go's processors for each node | 181,000 writes against 195,000 | Before the commits were asynchronous it gained much. Now it does not |

## The distance to the roofline

A write is still five times as dear as the prototype's, and eleven times the estimated floor of 3 µs. No function has over 5% of the profile.
`BenchmarkWrite`, which has no sockets, disk or clients, already takes more than the prototype's whole cost. That goes on what the prototype lacked: digests
that are worked out five times, room and credit, old entries for reads, receipts that name a view and a lease, and 4,096 ensembles with over 2 KB of state each.

With one processor for each node, and so a mostly idle machine, a write cost 32 µs in a run in which it cost 43 with three. So up to a quarter comes of cores that share caches and
execution units. Halving the rest would take fewer full copies, such as followers that keep only a log. That changes elections and repair, and was not tried.
