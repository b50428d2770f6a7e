# T4: `chaos.TestSlice` sees outages on a starved machine (open)

**How it shows.** With seven copies of its part `lags` on one core, most report that an ensemble took no write for 4 to 6 s. On two cores of its own it rarely does. No answer is wrong.

**One cause, which is fixed.** A starved Go client reads a node's clock slowly, and so gives its writes deadlines that have passed already. The node refused them at once, and the client gave more time only to writes that were
refused slowly. So it sent them in vain until their end. Any refusal for lateness now doubles the time. `client.TestAWriteThatIsRefusedAtOnceAsLateGetsMoreTime` fails without that.

**What remains.** The client also takes its own pauses for the nodes', and tries other paths to all of them, which starves it further. A trial patch allowed for the lateness of its own timer, and remembered each node's refusals.
On a busy machine, 28 of 28 copies failed without either change, and 20 and 24 of 28 with both, though some of those failures had another cause. That is too little to keep a heuristic for.

**The rest is a lack of CPU on the nodes.** Under the race detector, we ran copies of `lags` on two cores. With two copies the longest outage was 3.2 s, where 4 are allowed. With three, each node had about 8% of a core, took 0.4 s for a command
and up to 1 s for a sync, and elections went on for as long as we watched. These are single runs of 40 to 100 s:

| Three copies, with | Did the cluster recover from the first episode? |
|---|---|
| the client as it is | no |
| no races for other paths, and questions about routes only every 200 ms | no |
| that, and a tenth of the retries | no |
| the client as it is, and no on-sale | yes, with outages of up to 3.2 s |

So taking away what the client adds does not help. The on-sale offers 1,100 requests a second whatever happens, which is more than such nodes can serve, and a node that never catches up cannot keep a lease of 500 ms on so little CPU.
Only shedding load by the lateness of heartbeats could help, and we have not built that. Under `-race`, give the package well over a core for each of its seven clusters.

**The test.** `go test -v -tags clients -run TestKnownT4 ./internal/chaos` is expected to fail.

**The cost.** A write that was refused as late may take twice as long to be given up, if its leader then fails.

**A rolling restart, which is partly fixed.** `fleet.TestARollingRestartFailsNoRequest` failed once in a full `.ci/run` at 2f87065, under the race detector and beside three other packages. Five writes ended as unknown, because "the leader went quiet".
The client did that to a write that was 200 ms old, on a connection that had been silent for 40 ms, as soon as it knew of another leader. But replies come in order, so a write can wait that long behind others at a node that is well,
and has only handed its ensemble over. We traced the test on overloaded cores, where it failed again: of 6,568 writes that were given up, 6,218 were at a node that had answered on another connection in the last 200 ms.

Now the client waits for such a node, until the write's own connection has been silent for a second. A frozen node answers nothing, so its writes are given up as soon as before.
`client.TestAWriteWaitsForAFormerLeaderThatStillTalks` fails without that, and the rolling restart's test is unchanged. We also ran its story with every disk slowed down, once each:

| Time for a sync | Writes that ended as unknown, before | now |
|---|--:|--:|
| 100 ms (three runs) | 0 | 0 |
| 160 ms | 8 | 0 |
| 230 ms | 19 | 0 |

On two cores under the race detector, the test itself passed 14 runs of 14 both before and after, so that shows nothing. A node that is starved for 200 ms on end still looks frozen, and can still fail the test.
The cost is that a write at a leader which talks but cannot commit may be reported unknown after up to 1 s, instead of 200 ms.

**It failed again** in a full `.ci/run` at 0c61511, in the same way. Twenty copies at once under the race detector showed a second route. A busy node lost a race of paths by chance, so the client took a tunnel, and gave up the writes
on the old connection after 229 ms. It now waits for those too, unless the kernel says that the connection is losing packets. `client.TestAWriteIsAwaitedOnASoundPathThatHasLostARace` fails without that.
The failed run was not traced, so this is only its likely cause, and an independent review has only read this change. It came after [the final audit](final-audit.md).
Two of those twenty copies failed for other reasons: one after stalls of over 2 s, and one with a connection that closed on five unanswered writes. So the test can still fail on an overloaded machine.
The cost is up to 1 s, instead of 200 ms, until a write is reported unknown behind a proxy or tunnel that has gone silent, or behind a cut that began after the write had arrived.
By that review, `tutti scenario cutoff`, which cuts through such a proxy, should now take about 1 s where it took 280 ms, and so miss its target of 500 ms. We have not measured that. Off Linux, every silent cut can cost that second.

**A third route, found by reading.** When the node in the middle of a tunnel stopped, nobody said `GOODBYE`, so the writes that crossed the tunnel's end were unknown. That fits the connection that closed on five writes.
The far node now says it whenever a tunnel ends, and the middle one waits up to 1.5 s for that. `resp.TestTheFarNodeSaysGoodbyeWhicheverStops` fails without it.
Six copies of the test at once, on three cores under the race detector, still failed in every copy, mostly because the cluster never became healthy.

**Under the race detector.** The first run of `.ci/long race`, on five cores, failed `e2e.TestAClientThatHoardsMemoryFailsNoRequestOfAnother`. On three cores it failed 5 times in 27 with the detector, and never in 13 without.
Each failure was a write that was refused as late, or timed out. We guessed at the collector, whose pauses were at most 10 ms, and at busy neighbours, but another process on the same cores was never 120 ms late.
A goroutine that only slept inside the server woke up to 465 ms late, while the process spent about three quarters of its time in the kernel. Without the detector the worst was 78 ms.
So the likely cause is the page faults of the detector's shadow memory, as 160 connections each fill a large buffer. The test is unchanged.
