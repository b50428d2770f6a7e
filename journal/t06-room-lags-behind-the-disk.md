# T6: the store said that it had room on a disk that had filled

**How it showed.** `store.TestAStoreWithNoRoomAtAllStartsAndRecovers` failed once, and the message was lost. It passed 240 more runs, four at a time on one core.
An independent review then found a way for it to fail, by holding up the store's background work as a busy machine does. We cannot be sure that this was the one.
Load alone does not bring it back: with sixteen copies on two busy cores, it passed 277 runs of 277 at 47501fc, and 271 of 271 with the fix.

**The cause.** The system was wrong, not the test. Only the background measured the disk, unless a log's file grew, and a log that is reused does not grow. When a late log failed to
allocate ahead, that was ignored. So `Room` went on saying "plenty", and ordinary writes used up the end of the log, which is kept for elections.

**The fix.** Commits measure the disk after each quarter of a unit. Allocating ahead is now a write like any other: it spends ballast, and if that does not help the store counts as starved.
Measuring alone would not do, because the ballast counts as free, and can be more than the reserve.

**The test.** `store.TestRoomKeepsUpWithADiskThatFillsWhileTheBackgroundIsBusy`, with and without ballast. Both cases fail without the fix.

**The cost.** One more system call for each 2 MiB of log.

**What remains.** The first failure was never reproduced. No test can be expected to fail, since nothing is known to make the real check fail. The test that failed once still runs that check, and stays an ordinary one.
