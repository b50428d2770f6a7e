# S21: a wrong clock on the operator's machine made a backup useless

**How it showed.** An independent tester ran `tutti backup` with a clock that was one or eight hours ahead. Every node's clock was right. The backup was "Saved" and "whole", but a restore was refused until that time had come, with the advice to change the nodes' clocks.

**Cause.** A restore refuses nodes whose clocks are before the backup, since [versions start from the time of day](backup.md#versions-that-nobody-has-used). The backup's time came from one clock, about which nothing is assumed.

**Fix.** A backup now takes its times from the fleet. At first it asked one node, and a second tester showed that one which had restarted beyond a cut sent it back to its own clock. It now asks all, until one knows. The refusal names both times, and says to leave clocks that are right alone.
Dropping the check would have let older backups through too, but it is what stops a restore onto new machines whose clocks have never been set.

**Test.** `operate.TestTheOperatorsClockDoesNotKeepABackupFromBeingRestored` fails without the fix. `admin.TestABackupFindsTheTimeThoughItsFirstNodeHasNone` was seen to fail when only the first node is asked.

**Cost.** The answer of `/v1/leaders` has one more field. The backup's format is the same.

**What remains.** A backup that 47501fc stamped with a clock that was ahead is still refused until then, with the true reason, and so is one of a fleet that did not know the time.
`operate.TestKnownS21ABackupThatWasStampedByAClockThatIsAheadIsRefused` is expected to fail. A restore sees only that the stamp is later than the nodes' clocks, which is also what it sees if the stamp is right and those clocks are behind.
To go on in that case could use versions again, and so let a stale confirm through, which is worse than the wait.
