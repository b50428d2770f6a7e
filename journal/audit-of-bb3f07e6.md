# The last audit of 0.5.0

An independent audit read the manual afresh, and checked bb3f07e6 against [the list of 171 promises](../lab/audit/promises.md).
**It saw no wrong answer and no lost write. Four promises are broken:** two on time, and two on room.

## Method

The whole of `lab/audit/run` ran twice, on 24 cores of a shared machine, with upgrades from 0.2.0, 0.3.0 and 0.4.0. No story was run again. Each story counts as one fault, however many it has.

| Flags | Scenarios | Requests | Writes with an unknown outcome | Faults | Minutes | Broken |
|---|---|---|---|---|---|---|
| `-seed 1101116` | 41 | 9,095,903 | 42,280 | 311 | 9 | P52 |
| `-tls -seed 1101125` | 41 | 8,154,569 | 52,914 | 311 | 9 | P53 |

The harness itself stood still for up to 3 s in all in a scenario of the first run, and up to 18 s in the second. Such time is taken off its limits. `-plain` ran only on four scenarios of earlier commits, where all held.

Eight reproducers from earlier independent tests also ran once each, on the release build. Two show L91, below. Six held, which had shown half a show after a loss of data, writes missing from a feed, and a feed's old settings in a backup.

## Verdicts

| Verdict | Count | Promises |
|---|---|---|
| Held | 161 | All but those below. The list says where only a part is checked. |
| Held, with the documents' exception | 1 | B3. In 18 and 19 scenarios, a write may have applied after a stock client had given up on it. |
| Broken | 4 | P52, P53, P141 and P155 |
| No verdict of its own | 1 | P128, whose failure would be reported as P113. |
| Not reached | 4 | P160 (payments come first in an overload), P161 (nodes that are short of CPU end their elections), P164 (no leave to stop on old metadata) and P165 (the recipes) |

"Held" speaks only of these runs. Other [known issues](../README.md#known-issues) break promises by routes that they do not take.

### P52: a failover took 2.05 s

Two nodes were cut off in `baskets`, and an ensemble took no write for 2.05 s, where the audit allows 2 s and "about a lease" is promised. The episode before had paused one of the other three for 424 and 477 ms.

The cause is in the product, and is deliberate. A node that has been stopped twice in quick succession takes itself to be short of CPU, and gives silent leaders a long term (`lease.noteStops`). Any election that needs its vote then waits. An idle cluster shows it. One node was paused twice for 450 ms, and others froze 1.6 s later. These are the seconds until all ensembles answered, in two trials each:

| | Two nodes freeze | One node freezes |
|---|---|---|
| 0.5.0, after the pauses | 1.62, 1.62 | 0.27, 0.28 |
| 0.5.0, without them | 0.23, 0.22 | 0.19, 0.20 |
| 0.4.0, after the pauses | 0.21, 0.20 | 0.22, 0.20 |

The guarantees allow "about 2 s" after nodes have been "stopped again and again". Two pauses of one node are enough, and 0.4.0 had no such exception. It is now known issue L94. The audit's limit was left as it is, so this order of episodes can fail again.

### P53: a pausing node led for 4.49 s

In `slow` with `-tls`, a node that paused for about 100 ms three times a second was set aside after 4.5 s, where 3 s are promised. It served between its pauses, and the longest outage was 227 ms. The first run's worst was 2.4 s.

The harness is not at fault: the logs show when the node set itself aside, and the machine did not stall. Two other nodes were still set aside from earlier episodes, but the code puts no limit on that. **Why its neighbours were late to accuse it was not established.** One guess is that the node which had stuttered until 2 s before had raised their norm. This resembles known issue R6, though no other node was pausing at the time.

### P141 and P155: known issue L91

Both hold in the audit's own stories, which have one cell. The two reproducers have ten nodes in two cells, and put many keys under one tag. On a full cluster, 7,309 of 30,000 reserved payments were refused. A large seller's payments got 42 of a small seller's 100 holds refused.

## The manual

The list lacked eleven promises, which are now P156 to P165 and P174. Three were weaker than at 6302dc87, and other pages still gave the stronger form: hot ensembles during a rebalance, long pipelines on slow nodes, and L91. Those pages now agree.

The first reading concluded that the changelog had everything that is weaker than in 0.4.0. That was wrong. It had compared the sentences that changed, and P52's exception is a new sentence. The changelog has gained it since bb3f07e6.

## Changes to the audit

It gained fifteen stories in five scenarios, which reach the nine promises that [the earlier audit](audit-of-095d6031.md) did not. `show` now also scans, watches and exports a closed prefix.

Of 29 planted bugs, the stories reported 26, and each new story at least one. Sixteen of those are in [the table](../lab/audit/README.md#what-it-does). These ten were made for the occasion:

| Story | Bugs |
|---|---|
| `feedtrimmed` | A trimmed group gets null. Any user may use a feed's groups. |
| `feedlost` | A loss of data is no gap. |
| `exports` | An export leaves out some keys. A delete leaves claims outside its prefix. |
| `shares` | There are no shares. Sales have no bound. |
| `userlimit` | `--max-memory` is ignored. |
| `show` | A scan passes a closed prefix. |
| `longpipelines` | A gateway reads only 16 MiB ahead. |

They missed `feed-hides-a-gap`, `show-scanned` and `quota-passed-by-locks`. A second check in the reader seems to hide the first, and the stories seem not to take the paths of the others.

Two older checks failed in trial runs, and were changed before the last two. Nobody else has reviewed those changes.

- **P34 was reported broken by the harness's fault.** Frames had gained a field, so its frame was malformed. It now sends that field.
- **`partialloss` gave up without a verdict,** because `tutti resolve` would only release a basket that had been acknowledged. That happened in 2 of 11 trials, the second with a longer partition that was meant to provoke it. There the waiting key lay in a slot that had been given up, so no sale of a sound slot was lost. The command's words were misleading, and have been mended. The story now gives the verdict that it must, and then reads every sale.
