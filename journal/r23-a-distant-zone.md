# R23: no backup was possible with a distant zone (partly open)

**Found by** an independent test of backups. With one zone of three 130 ms away, a healthy cluster saved no cut at all. From 30 ms on, a follower fell behind its two seconds.

**Cause.** A node's window is the round trip of its clock's reading, plus a fifth of the time from then to [the instant](one-instant.md). Three readings in a row, and a notice as long again, made that two round trips.
Writes waited for the whole window, so a node refused one of over half a lease. It then rested for twenty windows.

## The options

| Option | |
|---|---|
| Let writes wait for a longer window | It breaks the promise of half a lease. |
| Read a distant clock only once | The window falls to 1.4 round trips. That is still 180 ms at 130 ms, and so not enough by itself. Done as well. |
| Hold back commits, and let writes start | A distant leader's writes would hardly wait. But it changes the path of every commit, and gains no distance over the next. |
| **Pause for half a lease, and drop the pin if a later write commits before the window closes** | chosen |
| Split the window between two sites | See the end. |

No client can see a write before it is committed. So a write that starts before the instant and commits after it may be left out, as if it had taken effect at its commit.
A distant leader needs a round trip to commit, which covers the rest of its window up to round trips of more than a lease. Nothing relies on that being so: the node looks at what has been committed when the window closes.

Two smaller changes go with it. Near nodes are read again just before the instant, so that a distant one does not lengthen their pauses.
And the rest for a pause ends 1.8 s after the reservation began, or ten pauses after if that is later, so that a follower can keep its pace.

## Measured

Six real nodes with the default lease, behind a link that only delays. Thirty clients each wrote a chain of keys, one after another, across all ensembles. Every plain backup was restored, and no chain had a hole. One run each, on three shared cores.

| Layout | Round trip | Cuts in 20 s | A plain backup |
|---|--:|--:|--:|
| Two nodes of six are distant, before (idle) | 130 ms | 0 | fails |
| Two of six | 130 ms | 9 | 2.1 s |
| Two of six (two runs) | 250 ms | 10, 10 | 0.8, 0.7 s |
| Two of six | 330 ms | 10 | 1.0 s |
| Three of six | 150 ms | 1 | 5.7 s |

I had expected the longest distances to be the hardest. They are quicker, apparently because such nodes no longer lead. One run at 250 ms had 12 writes time out during the backups. The other had 3 fail before any backup, and none during them.

**Tests.** `sim.TestAWindowThatOutlastsThePauseCountsUnlessAWriteIsCommittedInIt` catches the planted bugs `cut-overtaken` and `cut-pauses-throughout`. `sim.TestDistantBackupSeeds` makes such cuts through storms, and
`admin.TestADistantNodeGetsItsOrderInTimeAndAWindowLittleOverItsRoundTrip` covers the coordinator.

**Cost.** A distant leader's writes can be paused for a tenth of the time, where the bound was a twentieth. If the coordinator is the distant one, the near leaders pause for that long, so the first address should be in the largest site.
An attempt that is spoilt has still paused writes. No message has changed, and a node of release 0.3.0 still refuses a long window.

## What remains

If two distant sites each hold majorities of some ensembles, both commit quickly, wherever the coordinator is. Beyond about 0.35 leases, a cut then succeeds only when no write comes to such an ensemble during its window.
`sim.TestKnownR23ABusyDistantLeaderWithAMajorityBesideItPinsNothing` shows it. The two sites' pauses must together cover a round trip, so half each would do. That needs a second coordinator in the far site, to line up its nodes with each other, and was not built.
