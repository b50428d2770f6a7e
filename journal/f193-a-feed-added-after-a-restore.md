# F193: a feed that was added after a restore repeated its numbers

**Who found it.** An independent test of [the fix of F141](f141-a-restore-at-the-old-version.md).

**How it showed.** A cluster of 0.5.0 was backed up, upgraded, and then given its first feed. The backup was restored, and the feed added again. A consumer ignored 50 of 50 new sales.

**Cause.** Numbers leap only from cluster version 4 on, and a backup without feeds is restored at its own version.

**Fix.** A restored cluster below version 4 refuses a new feed, and says to finalize. Restoring every backup at version 4 would have ended the way back even for those who use no feeds. It would also have missed a cluster that 0.5.0 had restored.

**Tests.** `root.TestARestoredClusterGetsNoFeedUntilItsNumbersLeap`, and `sim.TestARestoredClusterIsGivenNoNewFeedUntilItsUpgradeIsFinal` with the planted bug `feed-added-to-an-old-restore`.

**Cost.** Such a cluster must give up the way back to 0.5.0 to get a new feed.

**What remains.** A restore by 0.5.0's command still brings its backup's feeds back at version 3, since a refusal would leave it half done. The README lists that under F36.
