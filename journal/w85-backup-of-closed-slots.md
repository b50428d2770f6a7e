# W85: a backup of closed slots passed for a complete one

**Found by** an independent test of backups, from reading the code.

**How it showed.** After a loss of data, and before the replay, a backup lacks the lost sales. Its restore said nothing of that, and the manual says to replay from the backup's time, so those seats would be opened as free.
A backup of a restored cluster that has not been opened has the same gap. A follower makes both by itself, since it is given the new address before the replay.

**Cause.** The manifest had no place for it.

**Fix.** The manifest, and each cut of a follower, lists the slots that were closed when it began. `backup`, `restore` and `restore --check` name them, and say to replay all their sales.
The list is read before the instant, so an opening in between leaves a needless warning. A loss in between changes the cluster's name, which already fails the backup.

Refusing such backups was rejected. It would leave all the other slots, which go on selling, without one for as long as the replay takes.
Recording a time from which to replay was rejected too, since nobody knows how old a surviving copy was.

**Test.** `operate.TestABackupOfClosedSlotsSaysThatItLacksEarlierSales`.

**Cost.** Such a backup has format 3, so release 0.3.0, which could not show the warning, refuses it. All others keep format 2 (`backup.TestOnlyABackupOfClosedSlotsHasFormatThree`).
A node of that release does not report closed slots.
