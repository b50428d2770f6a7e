# The audit of 47501fc

An independent audit checked the binary of 47501fc against the [frozen list](../lab/audit/promises.md) of 103 promises, and found 28 broken.
[test/audit](../lab/audit/README.md) says how it works. To repeat it, build `./cmd/tutti` at that commit and run `TUTTI=that-binary test/audit/run -seed N`.
The audit's own Go client is that of the checkout, and was that of 47501fc here.

## The runs

All were on eight cores of one shared machine.

| Seed | What ran | Result |
|---|---|---|
| 270105 | The 14 scenarios that the audit had when the list was frozen | 5,036,782 requests and 155 faults. P46, P52, P53, P64 and P76 were broken. No history was illegal. |
| 270106 | `advice`, `addresses`, `upkeep`, `badlinks`, `elections`, `lists`, and `confirms` and `overwrites` | 300,941 requests and 32 faults. 21 promises were broken. |
| 270107 | `appetites`, `doomed` and `mtureboots` | P52, P54 and P65 were broken. |
| 270108 | `lateuploads` | B3 and P47 were broken. |

The scenarios of the last three rows are new. They make the requests and faults behind bugs that reviews of the code had found.

## The result for each promise

The last column names the episodes and stories that broke the promise, and the bugs behind them.

| Promise | With the first 14 scenarios | Broken by |
|---|---|---|
| B1 | held | `advice*` (W1), `survivors` (W2), `reused*` (W3), `novolumes` (W5) |
| B2 | held | `advice*` (W1), `reused*` (W3), `novolumes` (W5) |
| B3 | held, but for a documented gap | `lateuploads` (W6) |
| B7 | held | `drainlink`, `drainmtu`, `repairlink` (S7) |
| P7 | held | `tickets` (W10) |
| P8 | held | `novolumes` (W5) |
| P13 | held | `confirms`, `overwrites` (S6) |
| P22 | held | `restoremore`, `restorefewer`, `initagain` (W4) |
| P23 | held | `restoremore` (W4) |
| P43 | held | `reused`, `reuseddead` (W3) |
| P46 | **broken** | `wideflood` (W6) |
| P47 | held | `lateuploads` (W6) |
| P50 | held | `restorefewer` (W4) |
| P52 | **broken** | `wideflood+freeze` (S8), `latelist` (S1), `slowelection*` (S2), `mtureboots` (S3), `stalledlogs`, `closedlogs` (S5) |
| P53 | **broken** | `pauses` (R6) |
| P54 | held | `mtureboots` (S3) |
| P63 | held | `restorefewer` (W4), `stalledlogs`, `closedlogs` (S5) |
| P64 | **broken** | `flood`, `floodnodes`, `wideflood` (S8) |
| P65 | held | `queuedscripts`, `snapshots`, `subscriptions` (S4) |
| P68 | held | as B7 |
| P69 | held | `pausedjoiner` (R2) |
| P70 | held | `replaceidle` (R4) |
| P73 | not checked | `novolumes` (W5) |
| P75 | held | `drainedoff` (R3) |
| P76 | **broken** | `misleading`, `advice*` (W1) |
| P79 | held | `twobackups` (W9) |
| P92 | not checked | `renewal` (S12) |
| P96 | not checked | `survivors` (W2), `resend` (W7) |

**Held, but for a gap that the documents except:** P42. ioredis lost its `WATCH` when it reconnected, and took another's seat (W14).

**Held (69):** B4, B5, B6, P1, P2, P3, P4, P5, P6, P9, P10, P11, P12, P14, P15, P16, P17, P18, P19, P20, P21, P24, P25, P26, P27, P28, P29, P30, P31, P32, P33, P34, P35, P36, P37, P38, P39, P40, P41, P44, P45, P48, P49, P51, P55, P56, P57, P58, P59, P60, P61, P62, P66, P67, P71, P72, P77, P78, P80, P81, P82, P83, P84, P85, P86, P87, P89, P90, P93.

**Not checked (5):** P74, P88, P91, P94, P95.

"Held" is no proof. Known bugs break several of those by routes that the audit still does not take: a backup that changes during a restore (W8), a late copy of a hold (W13),
thousands of busy connections (S9), a root that is founded twice (S13), repairs onto full disks (S14 to S16), S17 to S20, stale redirections (R1) and old formats (R5).
P38 breaks only on a starved core, which these runs did not have. The box office is not run at all.

## What was learned

- Two routes had been suspected from reading, or not tried. A watch does stick after a fresh `init` with the same number of ensembles (`initagain`).
  And a node need not have been removed for another cluster at its address to take sales: it is enough that it is dead (`reuseddead`).
- `doomed` catches the planted bug `watch-uncommitted`. `joint-counts-new-only` is still missed, because from outside one cannot be sure that a leader is in a joint view at a given instant.
- Two first attempts showed nothing, and were replaced. Under the common load, which has large values, `mtureboots` caused no long outage, so it became a story with small writes only.
  `lateuploads` at first waited until the kernel had acknowledged the hang-up, and no write then applied late. It now closes the connection and waits 1.5 s, as the documents say.
