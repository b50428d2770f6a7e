# R7: a leader that cannot commit gives way late (partly open)

**How it shows.** It is promised to give way within 2 s. In an earlier measurement on overloaded real processes it took up to 3.4 s.

**The cause,** as far as the simulator shows it. A follower whose probe had passed waited twice as long again before it objected, so that a hiccup which ends for everybody moves nothing. A probe waits for up to two syncs,
so slow disks were waited for six times over. But the probe's answers show that those disks have synced whatever the leader had sent them.

**The fix.** A stuck leader says when nothing has got on for longer than the disks can explain. Its followers then leave the disks' part out of that second wait.
These are the slowest of eight trials each, with every disk that slow and in use:

| Time for a sync | The leader stops, before | now | The next one serves, before | now |
|---|--:|--:|--:|--:|
| 200 ms | 1.5 s | 1.4 s | 2.0 s | 1.8 s |
| 300 ms | 2.6 s | 1.9 s | 3.3 s | 2.7 s |
| 400 ms | 2.5 s | 1.9 s | 3.6 s | 2.8 s |
| 500 ms | 3.2 s | 2.3 s | 4.5 s | 3.5 s |
| 650 ms | 4.3 s | 2.9 s | 5.7 s | 4.5 s |

**The tests.** `sim.TestAStuckLeaderOnSlowDisksStopsInTime`, with the planted bug `objection-awaits-disks-again`. `sim.TestASoundLeaderStaysOnSlowAndUnevenDisks` and `sim.TestNothingMovesWhenNoPeerCouldDoBetter` show that nothing more moves.

**The two seeds** that passed the simulator's limit at 47501fc now take other courses, so we traced them there. Neither was this bug, and neither cause has been changed.

- In 880017741 the leader lost its writes but not its seals. Repairs of four keys a step went on committing some of them, and followers decline probes while a repair gets on. Real links do not lose messages by their kind.
- In 880029091 the root's leader had a disk that took 1.2 leases for a sync. It committed at once, so it was not stuck, but the root publishes a decision only after its own sync. It was found slow after 4.3 leases, which is 1.5 s at the default.

**What remains.** On slow disks the election that follows takes several syncs more, and from about 500 ms a sync the leader itself stops too late: the writes before the stuck one and the probe each wait for two syncs, and that alone can pass 2 s.
Without the probe, nothing tells this leader from a sound one. `sim.TestKnownR7AStuckLeaderAmongSlowFollowersStaysForOver2s` is expected to fail. A probe that is slow for lack of CPU is still waited for three times over, on purpose,
since an overloaded leader is often slower than its followers. That may well be what the 3.4 s were; we have not measured it again.

We also tried objecting as soon as a probe has passed, if the leader says that nothing has got on. With syncs of 300 ms the next leader then came after 2.4 s instead of 2.7 s, and with 400 or 650 ms no sooner.
That keeps the promise in no more cases, and gives up the wait that tells a hiccup from a fault, so it was not kept.

**After congestion.** Seed 2027724455 of `TestSeeds` passes the bound with quick disks: the followers begin to probe four leases late. Their links had lagged a little earlier, and a node whose links are congested
after a probe pauses its probes for eight leases, whatever the cause ([S1](s01-aside-candidates.md)). An independent check showed the same on real processes: the next leader came after 2.7 s instead of 1 s.

We tried a first pause of two leases, and eight only if the congestion came back with later probes. That mended the seed. But the check showed that congestion of 5 s or more still led to the long pause, in one case where it had not before.
And it made S1's thin links worse: 15 simulated runs of 50 took too few writes, against 6. So it was undone. `sim.TestKnownR7ASeedInWhichAStuckLeaderGivesWayLate` is expected to fail.

**On real processes,** `go test -tags bounds ./test/bounds` now guards the 2 s, and the 3 s of [R6](r06-slow-nodes-found-by-chance.md). In twelve runs each on a busy machine, a leader whose data was cut had a successor
after 1.0 to 1.1 s, and a node that sent 100 ms late led nothing after 1.1 to 1.3 s. Each test fails when its mechanism is taken out.

**The cost.** One more byte for each stall that a heartbeat reports.

## A queue on a thin link

One of about 12,000 fresh seeds, 40011550 at f0e444de, took no write for 6.1 leases, where 5.7 are allowed. The leader had several large writes queued for a thin link, and each took just over a lease.
So it was stuck three times, and each time its followers' probes passed at once. But before they had waited the lease that precedes an objection, another write committed, which ended the stall. At last the node was found slow.

Now a commit ends a stall only if the next write has waited for less than a lease. What begins a stall is unchanged. We thought of calling a leader stuck whenever any write is a lease old, and did not build it:
every overloaded leader with a long queue would then be probed.

The table has the seconds until the next leader serves, from when the link falls to 1 Mbit/s, with a write every 50 ms:

| Size of a write | Before | Now |
|---|--:|--:|
| 8 KiB | 2.02 | 2.02 |
| 12 KiB | 2.02 | 1.54 |
| 20 KiB | 1.93 | 1.27 |
| 48 KiB | 1.76 | 1.01 |

With the smallest writes the leader goes on committing in time for most of that. `sim.TestACommitEndsNoStallWhileTheNextWriteIsOverdue` catches the planted bug `each-commit-ends-a-stall`.
Aiming seeds at the case did not work: 5,400 with only thin links as their lasting faults all passed before the fix.
