# The final audit

Independent checks attacked 115c14e on real processes, and between them read the whole change since 47501fc, but for the simulator and the test workloads. Others then tried to break each fix.
After all but the last two fixes, the audit was run again. **It found no lost write and no wrong answer but the documented one of [W13](w13-late-holds.md), and it broke P64 once.** The open bugs still break 26 of the 103 promises,
nearly all by routes that the audit does not take. The README [lists them](../docs/known-issues.md), and [the last table](#the-result-for-each-promise) says which promise each one breaks.

## What the checks found

| Part | What was checked | Found |
|---|---|---|
| The core, and every promise | 11 million requests of the audit, and 2.2 million transactions of the check's own under 2,407 faults and commands | [R15](r15-shutdown-with-a-long-lease.md) |
| Clients and connectors | 640,000 mixed requests under 87 faults, 53,573 replies compared with Redis's, and the examples under 3,703 cuts | [R16](r16-watches-left-on-a-node.md) |
| The operator's tools | 99 disasters, 14 upgrades, and the runbooks followed literally | [W21](w21-a-second-init.md), [S24](s24-authority-overwritten.md), [R14](r14-status-ok-without-commits.md), [R17](r17-news-from-a-stalled-node.md), [R18](r18-restore-over-a-slow-link.md), more of S22 and S23, and W24 |
| A review of the rest of the change | every changed line of the nodes, and 19 disasters during moves | R21, and that an authority of one's own gets no passwords, which [security.md](../docs/security.md) now says |

The fixes of W5, W17, W21, W24 and R18 were each broken by a check, and mended. One of R7 was broken, and undone. Each file says how.

## The runs after the last fixes

All were on one machine with 32 cores. After 4c92331 came the text of one error, and **two last changes to the Go client ([T4](t04-starved-clients.md), [T13](t13-a-tunnels-refusal.md)), which none of these runs covers.** The simulator's runs are from a little earlier. Since then only the Go client, `restore`, `certs`, the store's start and the batches of repairs on small disks have changed, which no seed reaches.

| Commit | What ran | Result |
|---|---|---|
| 4c92331 | `test/audit/run -seed 280301 -seeds 4` | 22.3 million requests and 860 faults. **P64 was broken with seed 280303:** a flood caused six elections, and one write of another client ended as unknown ([S8](s08-flood-of-large-writes.md), open). |
| 4c92331 | `test/audit/run -seed 280305 -tls` | 4.6 million requests and 215 faults; nothing broken |
| 2b8bd55 | `go test ./internal/sim -run '^TestSeeds$' -timeout 0 -from 2028100000 -seeds 100000`, and 2,000 of `TestHardships` from 2028300000 | no failure |
| 2b8bd55 | `go run ./test/mutants`, one bug at a time, and first with the test that had caught it before | 387 of 387 caught; one that was added later is caught too |
| 4c92331 | `tutti scenario freeze --trials 4 --watch 20s`: 40 nodes | No wrong answer in 29.7 million. Seats were writable again after 276 to 344 ms, where the target is 250. |
| 4c92331 | `tutti scenario gossip --nodes 1000 --lease 5s --trials 3 --pause 10s --quiet 5s` | No wrong answer in 0.8 million. A change reached all nodes in 101 ms, and a burst in 1.0 s. |
| 4c92331 | `tutti scenario rebalance`: 200 nodes gain 40, three times | No wrong answer, and done in 15 to 16 s. **The first run had 20 elections and 2 failed requests.** See below. |
| 5a051a8 | `go run ./cmd/tutti demo`, from a clean clone on two cores | no seat sold twice, and no hold lost |
| 96200cd | `go test -count=1 ./...`, six times side by side, each on two cores | Five passed. **One failed** `fulldisk.TestARepairLeavesRoomToDelete` ([S14](s14-a-repair-fills-the-disk.md), since fixed). |

Ten runs in a row on two cores were never made, and none was made after that fix.

## Other fault tests that failed on the way

- **The machine's own clock jumped** by 3 s and then by 42 s, under all nodes at once, which is beyond the [assumptions](../docs/guarantees.md). The nodes logged both jumps. In those two minutes, one run of the audit's `moves` reported ten promises as broken, and four tests failed:
  `e2e.TestFreezeTheLeaderWithRequestsWaiting`, and `fleet`'s `TestRestartsBesideDeadNodesNeedNoOperator`, `TestARollingRestartFailsNoRequest` and `TestALargeCopySurvivesInterruptions`. The 25 illegal histories that the audit wrote out were all about timers.
  Three more, which were its whole case for B2, were not written out, and so were never examined. With a watch on the clock, that seed and two others held.
- `fleet.TestNodesLostByMistakeComeBackByFollowingStatus` failed once at e3f4b97 ([T13](t13-a-tunnels-refusal.md), since fixed).
- `store.TestAStartOpensManyCheckpointsOnlyOnce` failed once at 115c14e ([S20](s20-too-many-open-files.md), since fixed).
- `fleet.TestARollingRestartFailsNoRequest` failed while we overloaded it on purpose, and again in a full `.ci/run` at 0c61511 ([T4](t04-starved-clients.md), narrowed twice and still open).

## What the fixes cost in speed

The commits ran in turn on a 32-core machine, by [the same commands as before](audit-after-the-first-fixes.md#what-the-fixes-cost-in-speed). These are all the runs, in order.

| | 47501fc | 96b7cb7, or for the last three rows 4c92331 |
|---|---|---|
| Hold p99 at the full load, ms | 24, 18, 25 | 23, 28, 39 |
| Peak of winning writes, thousands a second | 149, 149, 139 | 150, 144, 141 |
| Requests that failed at that peak | 164, 1,097, 873 | 294, 0, 18 |
| Worst outage of six freezes among ten nodes, ms | 405, 446, 264 | **1,142**, 487, 272 |
| Longest outage of a row in the rebalance of 200 nodes, ms | 262, 621 | **2,996**, 349, **1,759** |
| Hold p99 during that rebalance, in times that before | 7.7, 14 | **72**, 12, **37** |

The host was starved of CPU during the first two pairs of freezes, and each run offers a load that follows what it has just measured, so only the third pair can be compared.
The hold p99 and the rebalance look worse than at 47501fc. There are too few runs to be sure, since older rebalances [ranged up to 39 times](runs/scale.md#3-the-rebalance), and we have not looked for a cause.

## Leads that nobody followed

- `recover --accept-data-loss` can be refused with a misleading reason, or fail after 20 s with the root down, while `status` advises it. Running it again has worked, and nothing was lost.
- By reading only: a preferred leader that cannot hear an overfull member may hand over and get the lead back for ever. A salvage may wait on an empty member that runs out of room. A wiped node may join another cluster through a stale `--join`.
- Clocks that really drift, machines that are suspended, and real packet loss on the operator's link were not tried.

## The result for each promise

The promises are those of the [frozen list](../lab/audit/promises.md). "Held" means that none of the five runs broke it, and brackets say where only a part was checked. The last column names the open bugs, each of which has a test that shows it.

| | Promise | In the last audit | Broken by the checks, and since fixed | Still broken by |
|---|---|---|---|---|
| B1 | acknowledged writes survive a minority | held | | W1, W3, W21 |
| B2 | linearizable, no seat twice | held | | W1, W3, W14, W21 |
| B3 | refuses without majority, timeouts final | held, but for a stock client's own timeout | | W13 |
| B4 | views never go back | held | | |
| B5 | gossip at scale | held (at most 12 nodes) | | |
| B6 | 8 s freeze at scale | held (10 nodes) | | |
| B7 | rebalance at scale | held | | |
| P1 | power cut of all | held | | |
| P2 | old, empty or damaged disks | held | | |
| P3 | one slot is atomic | held | | |
| P4 | EXEC and WATCH | held | | |
| P5 | EXEC replies null | held | | |
| P6 | order in pipelines | held | | W18 |
| P7 | versions only grow | held | | |
| P8 | no hold ends early | held | | W5 |
| P9 | keys end in time | held | | |
| P10 | groups end together | held | | |
| P11 | kept timers stay in the group | held | | |
| P12 | SET NX PX lock | held | | |
| P13 | full cluster | held | | S6 |
| P14 | scripts are atomic | held | | |
| P15 | scripts are confined | held | | |
| P16 | Redis's syntax | held (unknown commands, and the load's replies) | | |
| P17 | limits | held (some limits) | | |
| P18 | SCAN and DBSIZE | held | | |
| P19 | time within 250 ms | held (not the 15 minutes) | | W5 |
| P20 | subscribers get committed writes | held | | |
| P21 | their versions only grow | held | | |
| P22 | last state never skipped | held | | |
| P23 | progress messages | held | | |
| P24 | slow subscribers | held | | |
| P25 | CAS.WAIT is a read | held | | |
| P26 | waits are woken | held | | |
| P27 | Go watch lasts | held (not the rate of progress) | | |
| P28 | nothing without a majority | held | | |
| P29 | errors mean not applied | held | | |
| P30 | TIMEOUT is final | held | | |
| P31 | TIMEOUT within 1.5 s | held | | |
| P32 | error codes | held | | |
| P33 | hang-ups are final | held | | |
| P34 | TUTTI.BY | held | | |
| P35 | shutdown answers all | held | R15 | |
| P36 | Go outcomes are final | held | | |
| P37 | Go errors and deadlines | held (not `Done`) | | |
| P38 | Go client retries | held | | |
| P39 | tunnels | held | | |
| P40 | stock pattern is safe | held | | |
| P41 | late copy of a hold | held | | |
| P42 | stock WATCH guards | held, by the routes that the audit takes | | W14 |
| P43 | all holds through a gateway | held | | W3 |
| P44 | gateway never resends | held | | |
| P45 | gateway keeps order | held | | |
| P46 | gateway answers in 1.5 s | held | | |
| P47 | hang-ups at a gateway | held | | |
| P48 | WATCH outlives a leader | held | | |
| P49 | one Redis server | held | | |
| P50 | gateway's SIGTERM | held | | |
| P51 | caller's own rights | held | | |
| P52 | service without a minority | held | | S3, S7, S15, S19, A13, T4 |
| P53 | slow nodes lose leaderships | held | | R6, A8 |
| P54 | stuck leader gives way | held | | R7, S3 |
| P55 | failed or hung sync | held | | |
| P56 | short stalls are free | held | | |
| P57 | runtime directory | held | | |
| P58 | one dead and one reboot | held | | |
| P59 | resuming after restarts | held | | |
| P60 | --resume-after | held (lists of five) | | |
| P61 | turning it off | held | | |
| P62 | rolling restart | held | T4, in part | T4 |
| P63 | no crash or hang, self-healing | held | | S3, S7, S18, S19, R21, A7, T4, W5 |
| P64 | greed stops nobody | **broken** in one run of five | | S4, S8, S9, U3, A7 |
| P65 | bounded memory | held (resident memory) | | |
| P66 | one version, one list | held | | |
| P67 | no views until confirmed | held | | |
| P68 | rebalance, drain, remove | held | R17 | A14 |
| P69 | evenness | held | | |
| P70 | wipe keeps a drain | held | | |
| P71 | --heal-after | held | | |
| P72 | data given up only on command | held | | |
| P73 | lost by mistake | held | S22 | W5 |
| P74 | failure during init | held | | |
| P75 | status's exit code | held | R14 | W17 |
| P76 | status says why | held | R14, R17, W21 | |
| P77 | init once, bad directories | held | W21, in part | W21 |
| P78 | damage is noticed | held | | |
| P79 | backup | held | | W17, U3 |
| P80 | restore | held | W24; R18, in part | S21, R12, R18 |
| P81 | another program fills a disk | held | | S14, A13 |
| P82 | healthz and readyz | held | | |
| P83 | credentials beyond loopback | held | | |
| P84 | roles | held | | |
| P85 | no password without TLS | held | | |
| P86 | peer port's TLS | held (one check) | | S18 |
| P87 | cross-origin and framing | held | | |
| P88 | strangers | held | | |
| P89 | wrong passwords | held | | A16 |
| P90 | tunnels' limits | held | | |
| P91 | keyed digests | held (only that two clusters hash differently) | | |
| P92 | renewing certificates | held | S23, S24 | S18 |
| P93 | best.lua | held | | |
| P94 | orders across rows | held | | |
| P95 | exactly once to the database | held | | |
| P96 | listed clients and commands | held (some clients and commands) | | W7, R16 |
