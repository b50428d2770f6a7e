# F141: a backup from before the upgrade still repeated a feed's numbers

**Who found it.** An independent test of [the fix of F37](f37-numbers-used-again.md).

**How it showed.** A backup of 0.5.0 was restored by this release. A consumer then ignored 50 of 50 new sales, just as in F37.

**Cause.** A restored cluster gets its backup's version, so that the operator can still go back. Numbers leap only from version 4 on.

**Fix.** A backup that has feeds is restored at version 4. To go back, restore the same backup with 0.5.0. Advice to finalize first would have kept the other way back, but one missed step would then lose sales at the consumer.

**Test.** `operate.TestABackupWithFeedsIsRestoredAtAVersionWhoseNumbersLeap`.

**Cost.** Nodes of 0.5.0 need their own release's command to restore such a backup.

**What remains.** A cluster that has not been finalized must store only what 0.5.0 can read. So there a loss of data still repeats numbers, and a removed feed leaves no trace. The README lists that, and `root.TestKnownF36` shows it.
