# L74, L75 and L80: what the checks could not see

A review listed these blind spots. Each was tried again with a planted bug, and three turned out to be closed already.

## Closed already

| Listed | What happens today |
|---|---|
| The audit misses a wrong majority. | Its story `wronglist` reports B1 and B7 with `joint-counts-new-only`, and passes without. |
| The audit misses an uncommitted write. | Its story `doomed` reports P20 with `watch-uncommitted`, and passes without. |
| A history that takes too long is not judged. | `history.Check` counts that as a broken promise, and has a test for it. The audit calls the history undecided, and exits with 2. |

One search did pass when it ran out of time: the audit's second, for writes that applied after a stock client's own timeout. It now counts as such a write, which `-strict` reports as broken. No planted bug shows that line.

## Late holds

| Check | What it let pass | What it demands now | Planted bug |
|---|---|---|---|
| The simulator's market | Any lateness, if the hold ended in the final calm. | Nobody finds a hold or claim after its time, plus 0.04% and what its clock has lost. A pool's sums get that loss, a second, and the time for which keys were marked. | `clauses-last-longer` |
| All of the simulator | It measured what a change of leader had cost the clock, and then excused exactly that, however much it was. Only scripts set a limit. | The cost is at most the gap in service and one lease. It may be a second more if the new leader has restarted. | `copies-lose-a-second` |
| The audit | A slow clock, since its exact story used holds of 100 ms. | The story `punctual` reads holds of 6 s just 2.55 ms after their time, and then one failover after it. | `odometer-runs-slow` |
| The audit | A restored hold that was gone 250 ms early. | It may not be early at all. | A history in its self-test |
| The audit | Timers that stood still while only clients were cut off. | They run on. | None |

The audit's story reads the oscillator, as nodes do, since Go's clock may be slewed by more than 0.04%. A busy machine only delays its reads, so it cannot fail by chance.

The first limit on a change of leader had no second for a restart. A seed broke it by 61 ms: its only peer had crashed behind a stalled disk, which the guarantees allow for.

A history from real processes shows no elections, so its check allowed every hold a second, and excused gaps in service. Each load of `lab/workload` now also has *timekeepers*. One reads its leader's epoch from a ticket, takes a hold, reads that 0.04% and 0.15 ms after its time, and reads the epoch again. If that is the same, the hold must be gone, whatever faults or gaps there were. The planted bug `history-holds-end-late` makes holds 0.5% too long, and they catch it.

A hold that has seen an election is still allowed the second and the gaps. That is about what is promised, since a gap is the time from a leader's last heartbeat to the election.

The market's check leaves out a hold whose key another request may have changed or marked in time.

## Excuses for a change of generation

| Check | Verdict |
|---|---|
| `checkLease` let any two generations serve at once. | It was too broad. The older must now be on a node that was given up. No seed broke that, and no planted bug shows it. |
| `checkCommit` does not ask that a commit survives, if its generation has been given up. | That is right, since the operator has given up just those writes. Such a commit must still have been on a majority of each list. |
| `checkElectable` was off from a disaster until an ensemble's next generation. | It was too broad: one that outlived the root was never checked again. It is now on for all once the recovery ends. |
| `checkViews` let views go back under a new root. | It hid [a bug](w83-views-before-the-census.md). |
