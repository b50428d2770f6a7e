# F37: a restored feed used its numbers again

**Who found it.** An independent test.

**How it showed.** The manual tells a consumer to ignore an entry unless the second number of its id is above that of its key's last. After a restore, such a consumer ignored 50 of 50 new sales.

**Cause.** Each ensemble numbered its entries on from the backup's last, although the old cluster had gone further. A loss of data, a restore with another number of ensembles, and a feed that was added again did the same.

**Fix.** The first entry after any of those gets a number that follows from the time of day, as versions do. [numbers-that-leap](numbers-that-leap.md) has the design.

**Tests.** `recorder.TestNumbersLeapPastThoseThatARestoreForgets`, `recorder.TestTrimmingUpToALeapLeavesNoGap`, `sim.TestALossOfDataAddsNoEntryToAFeedAndRepeatsNoNumber` and `e2e.TestAfterARestoreAGroupGetsTheBackupsEntriesAndThenAnError`. The planted bug is `feed-repeats-numbers`.

**Cost.** It needs cluster version 4. After a leap the second number has 19 digits, and each write that is recorded stores about ten bytes more.
