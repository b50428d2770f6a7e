# The audit of the second fixes

An independent audit checked the [frozen list](../lab/audit/promises.md) before and after the second batch of fixes, and gained 23 stories in between.
All runs were on eight or ten cores of one machine, beside other work on the same disk. No failure was run again in order to pass.

## The runs

| Commit | `test/audit/run` with | Requests | Faults | Broken |
|---|---|--:|--:|---|
| 9f1210c | `-seed 270201`, before the new stories | 5.2 million | 192 | B7, P62, P68 |
| 9f1210c | `-seed 270202 -scenario boxoffice,rooms,crowds,foundings`, while they were being written | 0.1 million | 22 | P81 |
| 9f1210c | `-seed 270204 -scenario badlinks -episodes repairroot` | | 1 | B7, P68 |
| 9f1210c | `-seed 270230 -tls`, the ten scenarios of stories | 0.2 million | 56 | P81 |
| 9f1210c | `-seed 270270 -scenario boxoffice -episodes hangups,latecopies` | | 2 | B3, P41, P94 |
| fe018d6 | `-seed 270260 -tls`, ten scenarios with load | 4.5 million | 132 | none |
| 314c9a5 | `-seed 270301`, everything | 5.3 million | 215 | none; it did not reach P78 |
| 97e1077 | `-seed 270302 -scenario badlinks,moves,rooms,crashes,network,disks,addresses,storms`, and on two cores `boxoffice,foundings` | 2.8 million | 114 | none; it reached P78 |
| 1820d9a | `-seed 270401`, everything | 5.5 million | 215 | none |

The first run and those from 314c9a5 on had their data on a disk, and the others in memory. No run lost an acknowledged write, sold a seat twice, or had an illegal history.

## Each promise that was broken

| Promise | Story or episode | What happened at 9f1210c | At 314c9a5 |
|---|---|---|---|
| B7, P68 | `repairlink`, `repairroot` | The only spare node was cut off from one node, which led the root. The root recorded it as down, although four nodes heard it, and planned nothing onto it. After 90 s a lost node still had 167 of its 257 peers. This was new. `repairlink` met it by chance, and `repairroot` does so on purpose. | held; see [S7](s07-moves-that-stand-still.md) |
| P62 | `rolling` | 1,500 calls of the Go client failed. For 20 s the machine's disk took 0.4 to 0.9 s for the audit's own syncs, and the nodes logged stalled disks. Each of the 1,327 failures that took over a second spent at least 86% of its time in such a stall. So this is very probably the machine's doing. The check was left as it is. | held |
| P81 | `overfullreboots` | [S16](s16-overfull-followers-cannot-elect.md), now on real processes: four nodes of five ran and had room, and elected nobody. | held |
| B3, P41 | `latecopies` | [W13](w13-late-holds.md): a copy of a hold that was later than the hold is long took its seats again. | held |
| P94 | `hangups` | [W12](w12-repeated-requests.md): a copy of a request that came after 39 others held seats again. | held |

In every run with load, B3 held only but for a stock client's own timeout, which the documents except. By the brief's words that is a broken promise, and `-strict` says so.
The audit takes only one route to P42, which has been closed. The others of [W14](w14-ioredis-loses-its-watch.md) are open, so its "held" says little. The same goes for the other [known issues](../docs/known-issues.md).

## What the fixes cost in speed

Nothing that these runs can tell from noise. The two commits ran in turn on a 32-core machine, by [the same commands as before](audit-after-the-first-fixes.md#what-the-fixes-cost-in-speed), and these are all the runs, in order.

| | 47501fc | 67e67a1 |
|---|---|---|
| Hold p99 at the full load, ms | 33, 15, 58 | 18, 16, 11 |
| Peak of winning writes, thousands a second | 148, 161, 154 | 158, 167, 160 |
| Requests that failed at that peak | 4,065, 0, 702 | 0, 0, 0 |
| Worst outage of six freezes among ten nodes, ms | 277, 276, 286 | 274, 291, 252 |

The last run of 67e67a1 made three needless handovers at the full load. These loads use the Go client. A stock client's hold now takes [one more write](w13-late-holds.md), which was not measured.

## Other fault tests that failed on the way

Those that a fix explains are in its file: [S3](s03-leader-that-cannot-repair.md), [S7](s07-moves-that-stand-still.md), [S14](s14-a-repair-fills-the-disk.md), and [T7](t07-checker-out-of-time.md) to [T10](t10-a-disaster-during-a-move.md).

- Under the race detector, on cores that were overloaded on purpose, `chaos.TestSlice` and the package `server` failed twice each, and `fleet.TestARollingRestartFailsNoRequest` and `e2e.TestAWatchThroughAGatewayOutlivesItsLeader` once.
  They were not traced one by one, and look like [T4](t04-starved-clients.md), which is open.
- Two tests were wrong in their setup. `client.TestWaitsForANodeThatReadsNothingTakeBoundedMemory` woke a fake node that knows nothing of streams, and `e2e.TestKnownA7…` waited for a leader that had moved.

## That the new checks can fail

| Stories | Reported a broken promise with |
|---|---|
| `onsale`, `hangups`, `fullhall`, `browser`, `latecopies` | the box office and the examples of 47501fc: R8, S10, S11 and W11 to W13 |
| `damagedbackup`, `oldbackup`, `refounded`, `manyensembles`, `redirects` | 47501fc: W8, R5, S13, S19 and R1 |
| `repairfills`, `fullpowercut`, `overfullreboots`, `fewfiles` | 47501fc: S14, S15 (in two runs of three), S16 and S20 |
| `busyconns`, `hotrow`, `frozenscripts` | 47501fc: S9, S1 and S17 |
| `wronglist` | `joint-counts-new-only`, in four runs of four; and a bug that counts only the old list |
| `absentfounders`, `secrets` | `unsealed-taken-for-lost`, `digests-without-secret` |
| `initkilled` | a founding view that elects nobody after its first epoch |
| `strangers` | no bound on the number or the time of strangers at the HTTP port |
| `onsale` | each of: no pinning, no recovery, a payment that ignores its quote, a consumer that deletes first, and tickets without a primary key |

`doomed`, which was there already, caught `watch-uncommitted` in three runs of three.

First attempts at four stories showed nothing, and were replaced. A disk that only reports no room never reaches the last level, so `fullpowercut` fills real ones. `fewfiles` needs 4,096 ensembles.
Moves alone seldom leave a stale route, so in `redirects` the drained node misses its heirs' seals. `initkilled` mostly struck too early or too late, and now waits for the founding to begin.

## What the audit now expects differently

- `recover --lost` is given `--yes` in the episode `lost` and after `disks`, since [W1](w01-one-sided-status.md) made it ask. The operator who follows advice now adds `--yes` there too when the command mentions it, which is stricter.
- With `-tls`, stories have credentials, but for those of the box office. Seven were tried so against 47501fc. Six broke their promises as they do without; `reused` cannot run there, since today's Go client refuses those nodes.

S18 is not audited, since one process's system clock cannot be set from outside.
