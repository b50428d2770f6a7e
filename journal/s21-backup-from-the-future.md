# S21: a wrong clock on the operator's machine made a backup useless

**How it showed.** An independent check ran `tutti backup` with a clock that was one or eight hours ahead. Every node's clock was right. The backup was "Saved" and "whole", but a restore was refused until that time had come, with the advice to change the nodes' clocks.

**Cause.** A restore refuses nodes whose clocks are before the backup, since [versions start from the time of day](backup.md#versions-that-nobody-has-used). The backup's time came from one clock, about which nothing is assumed.

**Fix.** A backup now takes its times from the fleet. At first it asked one node, and a second check showed that one which had restarted beyond a cut sent it back to its own clock. It now asks all, until one knows. The refusal names both times, and says to leave clocks that are right alone.
Dropping the check would have let older backups through too, but it is what stops a restore onto new machines whose clocks have never been set.

**Test.** `operate.TestTheOperatorsClockDoesNotKeepABackupFromBeingRestored` fails without the fix. `admin.TestABackupFindsTheTimeThoughItsFirstNodeHasNone` was seen to fail when only the first node is asked.

**Cost.** The answer of `/v1/leaders` has one more field. The backup's format is the same.

**That was not enough.** Backups of 47501fc, of a fleet that did not know the time, and of one whose clocks were all ahead were still refused until the time that they bore. A restore cannot tell those from new machines whose clocks are behind,
and we had thought that going on must risk old versions. It need not: the generation has only to be above the backup's, and need not be the present.

| When the clocks are before the backup | |
|---|---|
| Refuse | A backup that says "Saved" is useless when it is needed. |
| Go by the backup's versions alone | With clocks that were never set, that repeats what the old cluster handed out after the backup. |
| Take the backup's second | The same, if the old cluster was itself ahead of the clock; and two restores of one backup are alike. |
| **Leap 2^16 seconds past it, and add the present modulo that** | An ensemble would need 2^37 writes to cross the leap. |

Giving up lost data leaps in the same way (`root.GenerationAfter`), or such a cluster could not recover until the clock had caught up. `operate.TestABackupThatWasStampedByAClockThatIsAheadIsRestored` fails without the change.

**What remains.** Once clocks have been wrong, generations are not ordered by time among clusters that never meet. A second restore may start below the first, or within its versions if the two are a whole number of leaps apart.
A loss in the very seconds in which the clock passes a generation that had leapt can repeat versions of lost writes: one second for every two million writes of the ensemble. The new name keeps Go clients and gateways out in both cases.
