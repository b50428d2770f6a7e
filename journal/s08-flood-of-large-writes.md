# S8: one client's large writes caused elections

## How it showed

Five nodes, a gateway and the clients shared four cores, and one client wrote 1 MiB at a time on 32 connections. In 25 s there were 159 elections and 12 stalled disks. Another client's writes timed out, and its p99 was 777 ms.

## The causes

An independent review found two.

- **Admission had no feedback.** Each leader takes 50 MB a second, whatever its machine can do, and each of five is also sent the others' writes.
- **A long copy stops the whole process.** Go cannot interrupt one, and a collection must stop every goroutine. The log copies tens of megabytes at once, into fresh memory, and heartbeats waited for that.

## The fix

A node says that it is behind while 1 MiB of the writes that it leads is uncommitted, or its checkpoints lag. A costly request must then follow a pause of 16 times its price, in which the queue admits nothing else.
So large writes slow down to what the machine takes, a request that is only a little costly hardly waits, and ordinary ones are not concerned. The store copies and sums in steps of 256 KiB.

In two more runs of the same flood there was no election, no stalled disk and no failure of the other client, whose p99 was 92 and 95 ms. It is 2 ms without the flood. The machine was busy with other work, and less so in the later runs.

## The flooder's own late answers

In two of eight runs of the audit's flood on busy cores, a gateway answered the flooder itself late, after 1.64 and 1.68 s where 1.5 s are promised. We had a gateway log the times of each large request, on three busy cores.
Its deadline of 1.4 s was kept to within 60 ms, but began too late. Reading 1 MiB takes some 25 turns on a processor, and up to 222 ms passed over those. Only the waits in the server's own queues were counted.

Now the time for which a request of 1 KiB or more stays half read counts too, as does the time that it takes to throw a refused one away (`conn.countReading`). A server cannot tell its own slowness from that of the caller's link,
so at most 0.4 s count, and a caller on a slow link still leaves the cluster a second. In one run of three floods before, the slowest answer came 1,613 ms after the request's first byte was read. In one after, it came at 1,445 ms.
The test is `resp.TestTimeSpentReadingALargeRequestCountsTowardsAGatewaysTimeout`.

That costs a large request on a slow link up to 0.4 s of the time in which it could ride out a failover. A gateway that gets no processor at all for over 0.1 s, just as a deadline passes, is still late.

## What stays open

With 128 flooding connections on six busy cores, the audit (`test/audit/run -scenario flood -episodes wideflood`) saw 1,155 of 5,871 ordinary requests fail before. In two runs after, 2 of 18,090 and 9 of 13,177 did.
All were writes that ended as unknown within 0.4 s.

Such writes are under way at a leader when it is replaced. We confined five nodes to one core, beside programs that never rest, and flooded them for 8 s through a gateway on another core. These are single runs:

| Busy programs | Elections | Ordinary writes that failed | The same, when no large write is admitted at all |
|--:|--:|--:|---|
| 0 | 0 | 0 of 2,071 | |
| 3 | 0 | 0 of 1,160 | |
| 8 | 273 | 14 of 573 | 376 elections, 10 of 2,940 |
| 16 | 829 | 79 of 554 | 818 elections, 41 of 1,786 |

Without the flood nothing failed in any of them. The client's changes of path are not the cause, since it made none. **Nor can stricter admission mend it,** as the last column shows: merely
receiving and refusing the requests is enough to hold up a starved node's heartbeats. A remedy would have to slow the reading of large requests by what the processors can spare, at nodes and gateways alike. That has not been built.

In eight more runs of the audit's flood on busy cores, three failed ordinary requests.

On three cores of a busy machine, the audit's narrower flood at the nodes (`floodnodes`) also failed a few ordinary writes, 3 and 6, in two of some 27 floods after the reading of large requests was made to count.
It failed none in 26 floods before. Run in turn, 22 floods of each had no election at all, so we put those two down to the machine, but have not proved that.

`go test -v -tags clients -run TestKnownS8 ./e2e` runs the last row, and is expected to fail.

## Tests

`resp.TestLargeWritesWaitWhileTheNodeIsBehind`, `fair.TestWorkPausesByItsCostWhileItIsPilingUp` and `store.TestALongCopyDoesNotHoldUpTheProcess`.

## What it cost

The flooding client got about 1,270 writes through instead of 1,488, and more of the rest timed out. While a node is behind, a write of several MiB can be refused for as long as that lasts, and large reads wait too.
