# The last audit of 0.4.0

This is an independent check of 49edcaf6, whose product code is that of 5742662a. It recorded 12.7 million requests under 789 faults, on real processes. **It found no lost write and no double sale, and no wrong answer but the known W13.**
Three times, requests failed that were promised service. No run was repeated.

Of the 337 promises in the brief and the documents of 0.3.0, 237 held, 60 held in the part that was checked, 5 were broken and 35 were not reached.
"Held" speaks only of these runs. The [known issues](../README.md#known-issues) break more promises, by routes that the runs do not take.

## What ran

| Run | Seed | Requests | Faults |
|---|---|---|---|
| `lab/audit/run -tls`, all 34 scenarios | 1091921 | 5,627,496 | 279 |
| `lab/audit/run -plain`, all 34 scenarios | 1091922 | 5,693,099 | 279 |
| A second recorder: 6 nodes, 16 ensembles | 21 | 609,922 | 107 |
| The same with TLS: 7 nodes | 22 | 603,401 | 115 |
| The same with 4,096 ensembles: 20 nodes, growing to 24 | 23 | 188,691 | 9 |

For lack of time, ten scenarios of `lab/audit` ran at once on 24 cores and one disk, though each is meant to have four cores of its own.

**The second recorder** was written for this audit, shares no code with `lab`, and is not in the repository. It drives the release build through nodes, gateways and the Go client. Four clients at a time race for ten keys and a pool in three slots.
They send compare-and-sets, watched transactions, holds, scripts, baskets and pipelines. They also hang up, cancel, and resend named requests by other routes. Meanwhile nodes and gateways are killed, paused and cut off, disks come back empty or old, and nodes are drained and replaced.

Its checker searches for one order of all requests that explains every value, version, timer and sum. It found one for each of the 4,567 histories. It then adds, as reads, the 965,900 states that two subscribers saw and the contents of six restored backups.
It also compared 24,718 polls of the nodes' views. It was given 484 doctored histories of twelve kinds, such as two winners, a stale read or an early end of a hold. It rejected 473, ran out of its two seconds on 11, and accepted none.

**Direct checks** covered many promises that no record reaches, such as those of the Go client, limits, users, healing and upgrades. All 702 assertions held. Among them, 48 holds of ten minutes went through 15 kills and pauses. None ended early, and none was seen more than 0.12 s after its time.

## Every failure

The ids in this table are those of [the audit's own list](../lab/audit/promises.md).

| Where | What happened | Judgement |
|---|---|---|
| Most scenarios with load, B3 | A write may have applied after a plain client had given up on it, and after a read had missed it. | This is W13, which the audit reaches by delaying hang-ups. |
| `crowds`, `-plain`, P64 | Beside 6,000 busy connections, another client got 12 `NOTAPPLIED` and 12 `TIMEOUT`, with no election. | It matches S8, a flood on nodes that are short of CPU. |
| `flood`, `-plain`, P64 | In `wideflood`, 26 ordinary requests of other clients failed. The harness itself stalled for 1.28 s during the longest. | It matches S8. |
| `scale`, `-tls`, P62 | One call of the Go client ended as `ErrUnknown` in a rolling restart. It took 0.35 s, in which the harness stalled for 0.13 s and the disk for 0.16 s. | It matches T4, a roll on starved machines. |
| `contract`, `-tls`, P14 to P17 | Checks of scripts and limits failed, since the node that they keep asking answered `MOVED`. | These checks assume that the leader stays, and a redirect is no wrong answer. They passed with `-plain`, so the table below does not count them as broken. Why the leader changed was not examined. |
| The second recorder, seed 22 | One of 27,402 histories of subscribers was rejected. A progress message was dated 0.1 s after an `UNLINK` had ended as `ErrUnknown`, and the deletion came only in the next snapshot. | The checker asks for more than the promise, which covers acknowledged writes. No reply had shown the deletion by then. |

The matches with S8 and T4 go by the symptoms. No run on idle cores confirmed them.

Eight more histories were rejected by a stricter check, which wants one order for all that a subscriber saw in three slots. Each slot alone was right, and ensembles are not promised to be in step. In three such cases of a rehearsal, two requests across slots that did not conflict had reached two ensembles in opposite orders.

## The result for each promise

These ids are this page's own, and are neither those of `lab/audit` nor of the known issues, which are in parentheses. "Held (part)" means that only some of a promise was checked, or only at a smaller scale. G11 needs 30,000 open files, and the machine allowed 20,000.

| Subject | Verdict | Promises |
|---|---|---|
| The brief | **broken** | B7 final timeouts (W13) |
|  | held | B1 saved on a majority; B2 survives a minority; B3 linearizable keys; B4 one winner; B5 fresh reads; B6 no majority, no answer; B8 views never fall; B9 gossip reverts none; B10 no double sale; B11 agreed peers; B13 joint majorities; B16 a freeze of 8 s; B18 faults cost only time; B19 bad disks catch up; B20 nothing saved is lost; B21 nor irreplaceable data |
|  | held (part) | B14 the root decides; B15 gossip at scale; B17 a large rebalance |
|  | not reached | B12 200 to 1,000 nodes |
| Data | held | D1 synced before the reply; D2 bad disks; D3 power cuts; D4 atomic commands; D5 one version for a transaction; D6 `WATCH`; D7 a pipeline's order; D8 versions grow; D9 also after a loss; D10 no eviction; D11 empty disks stop an ensemble; D15 timers raise versions; D16 `CAS.GET`; D17 `CAS.SET`; D18 `CAS.DEL`; D19 `SCAN`; D20 replies in order; D21 no answer before its sync; D22 none without a lease; D23 unproven peers do not count |
|  | held (part) | D13 keyed digests; D14 damage is noticed |
|  | not reached | D12 drifting clocks |
| Baskets and pools | held | X1 serializable across slots; X2 nothing undone is seen; X3 keys are freed in a second; X4 at most once; X5 no oversold pool; X6 the same reply; X7 another request gets `ERR`; X8 errors are not saved; X9 request keys are fixed; X10 the reply of `CAS.DO`; X11 guards come first; X12 failing clauses; X13 room for replies; X14 64 slots; X15 before its timers end; X16 ended claims return; X17 a lower capacity; X18 `POOL.TAKE`; X19 `POOL.GET`; X20 confirming a claim; X21 misused claims; X22 `OF`; X24 `left`; X26 stampedes |
|  | held (part) | X23 watched pools; X25 no starving |
| Timers | held | T1 never early; T2 without the time of day; T3 locks; T4 ending together; T5 punctual without faults; T7 ten-minute holds; T8 the time within 250 ms; T9 dates; T12 groups; T13 cleared timers; T14 gone stays gone; T15 `TIME` |
|  | held (part) | T6 bounded with them; T10 finding the time; T11 an unknown time |
| Errors | held | E1 no majority; E2 an error means not applied; E4 `TIMEOUT` is final; E5 within 1.5 s; E6 hang-ups are final; E7 no reply invites a resend; E8 shutdowns answer; E9 `NOTAPPLIED`; E10 the long forms; E11 closing calls writes off; E12 `TUTTI.BY`; E13 `GOODBYE` |
|  | not reached | E3 resends after a loss |
| Gateways | held | G1 the same guarantees; G2 no resend; G3 order; G4 within 1.5 s; G5 no write after a hang-up; G6 final after 1.5 s; G7 watches outlive leaders; G8 one server; G9 outlives the nodes; G10 HTTP; G12 SIGTERM; G13 `SCAN` |
|  | not reached | G11 20,000 connections; G14 exchanged addresses |
| Clients | held | C1 final timeouts; C2 the pattern for holds; C3 one outcome; C4 `ErrRenamed`; C5 retries; C6 `Dial`; C7 `Close`; C8 `Start`; C9 `Do`; C10 `Once` and `Submit`; C11 `Take`; C12 `AwaitSpans`; C14 `ErrBusy`; C15 tunnels; C17 sold out; C18 its resends; C19 other names; C20 lost slots; C22 `keeps-watch`; C27 `IFEQ`; C28 pages of `SCAN`; C29 `FLUSHALL`; C30 failures in `EXEC`; C31 null for a redirect; C32 the slot map |
|  | held (part) | C16 the best seats; C21 `NOWATCH`; C26 Redis's replies |
|  | not reached | C13 changing credentials; C23 redis-py's transactions; C24 cluster clients' failovers; C25 locks and limiters; C33 RedisShake |
| Scripts | held | L1 one write; L2 failure changes nothing; L3 no forged errors; L4 time stands still; L5 numbers; L6 read-only callers; L8 what they may use; L9 the sandbox; L10 limits; L12 no `NOSCRIPT` |
|  | held (part) | L7 Redis's Lua; L11 short ones pass |
|  | not reached | L13 callers that left |
| Watching | held | N1 `CAS.WAIT`; N2 expiry wakes it; N3 it follows leaders; N4 one instant; N5 versions never fall; N6 the last state; N7 progress; N8 slow subscribers; N10 the JSON; N11 four times a second; N14 a Go watch lasts; N15 `AsOf`; N16 waits hold nothing up |
|  | held (part) | N9 lost slots end it; N12 limits; N13 shared copies |
| Service | **broken** | V12 rolls by `status` (T4) |
|  | held | V1 without a minority; V2 a failover in a lease; V3 a frozen machine; V4 slow elections; V5 slow nodes; V6 stuck leaders; V7 `--runtime-dir`; V8 a reboot beside a death; V9 most peers restart; V11 it stays off; V19 failed syncs |
|  | held (part) | V10 `--resume-after`; V13 by `/readyz`; V14 no DNS; V16 short stalls; V17 mended nodes; V18 restarts without DNS; V20 handovers |
|  | not reached | V15 no unseating; V21 millions of keys; V22 stopping with tunnels; V23 interrupted syncs |
| Overload | **broken** | O12 hostile callers (S8); O13 ordinary requests (S8); O15 floods (S8) |
|  | held | O1 `OOM`; O2 confirms when full; O3 restarts when full; O4 the ballast; O7 crowds with TLS; O9 limits; O11 slow transactions |
|  | held (part) | O5 overwrites; O10 slow requests; O17 buffers; O18 descriptors; O19 bounded queues |
|  | not reached | O6 leaders stay when full; O8 enough disk; O14 equal shares; O16 long waits |
| Members | held | M1 no older view; M2 none until confirmed; M3 one meaning; M5 moves lose nothing; M6 wiping in a drain; M7 even and few moves; M8 `init`; M9 refused directories; M10 a named `--join`; M11 plans go on; M13 replacements; M14 healing; M15 held back; M17 cells |
|  | held (part) | M4 only changes |
|  | not reached | M12 stalled moves; M16 stuck founders |
| Backups and recovery | held | K1 only on command; K3 lost by mistake; K4 one instant; K5 short waits; K6 cuts; K7 damaged backups; K8 only the named cluster; K9 closed until opened; K10 no credentials; K13 every two seconds; K14 restarted followers; K17 restores; K18 `--at`; K19 restored timers; K20 just start the nodes; K21 `--lost` loses nothing; K22 all must hear; K24 `--accept-data-loss`; K25 other slots serve; K26 refilled nodes |
|  | held (part) | K2 a new root; K11 beginning again; K15 `--keep`; K16 the lag; K23 its refusals |
|  | not reached | K12 three at once |
| Upgrades | held | U1 rolls; U2 old releases stop; U3 old formats; U4 finalizing; U6 `upgrade status`; U9 refused directories; U10 mixed with 0.2.0; U11 unknown versions; U12 old gateways; U13 no room to convert |
|  | held (part) | U8 old data |
|  | not reached | U5 old followers; U7 too new a release |
| Operators | held | P1 `status`; P4 safe advice; P6 without the root; P16 unread logs; P20 untidy settings; P21 no hooks; P22 `dev`; P24 `prefer` |
|  | held (part) | P2 `--healthy`; P3 `ok-to-stop`; P5 what counts as gone; P7 variables; P8 what it survives; P9 stuck nodes are named; P10 partitions; P12 the flags of `rebalance`; P13 `top`; P14 `/readyz`; P17 maxima; P18 `CLIENT` and `SLOWLOG`; P19 too few nodes; P23 `bench` |
|  | not reached | P11 no name beyond loopback; P15 unready leaders; P25 alerts; P26 the manifests; P27 rolling pods; P28 removed pods; P29 replaced volumes |
| Security | held | Z1 credentials; Z2 no logged password; Z3 only over TLS; Z4 `NOAUTH`; Z5 roles; Z6 prefixes; Z7 their refusals; Z9 users' limits; Z10 revoking; Z11 users in backups; Z13 logged commands; Z14 reloads; Z15 TLS 1.2; Z20 its credentials; Z23 strangers |
|  | held (part) | Z8 logins without the root; Z12 named admins; Z16 the peer port; Z17 browsers; Z18 tunnels; Z19 a gateway's callers; Z22 renewals; Z24 guesses |
|  | not reached | Z21 ended certificates |
| Examples | held | Q1 whole orders; Q2 frozen servers; Q3 limits and prices; Q4 paying when full; Q5 the outbox; Q6 exactly once; Q7 without the database; Q10 all agree |
|  | held (part) | Q12 the examples |
|  | not reached | Q8 refused orders; Q9 `go run .`; Q11 phones and keyboards |
