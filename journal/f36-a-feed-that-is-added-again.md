# F36: a feed that was removed and added again hid a gap

**Who found it.** An independent test. The manual admitted it, though the guarantee had no such exception.

**How it showed.** A consumer creates its group at every start. While it was stopped, the feed was removed and added again with one more prefix. The consumer got 20 of 40 sales, and no error.

**Cause.** A new group begins with `FEEDGAP` if its feed may have lost its groups. Only a restore of that very feed, or a loss of data, said so. A removal left no trace.

**Fix.** The cluster's record keeps the names of removed feeds, and a feed that takes one is marked. Each of its new groups begins with `FEEDGAP`, and its [numbers leap](numbers-that-leap.md) past the old feed's. `feed add` says so. Once the names take 32 KiB, no more are kept, and every new feed is marked.

The same mistake was in a restore. A feed that was added after the backup, or that the restore had no room for, came back as a new one when the operator added it. A restored cluster cannot know those names. So all its feeds now count as older than the restore, and `AddFeed` has lost its flag for restored ones.

| Option | Why not |
|---|---|
| Refuse a name that has been used | A mistyped prefix would cost the name for good, and it is in every consumer's settings. |
| Keep the names of the old groups at the feed's home | It would spare groups with new names their error. But a loss of the home, or a restore, would lose that list too, and the other ensembles would not know to leap. |

**Tests.** `e2e.TestAFeedThatIsRemovedAndAddedAgainBeginsWithAGap`, and the end of `e2e.TestAfterARestoreAGroupGetsTheBackupsEntriesAndThenAnError`.

**Cost.** In such a feed, a group that really is new needs one `XGROUP SETID`. The names need cluster version 4, so a removal before that leaves no trace.
