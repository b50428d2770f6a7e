# S27: overwrites used the last block of a full disk

**How it showed.** An independent test of full disks filled five of 100 MiB with values of 1 MiB, and overwrote those from 30 connections. Three nodes stalled for good, or every delete got `OOM`, through a restart.
`fulldisk.TestTwoDisksOfFiveFill` once ended in the same state, with no large value. We could not make it fail again, in six runs of the old code. Its likely route is 32 repairs that each saved the originals of deleted keys at once.

**The cause.** Nothing tied what a node saved to the room that it had. Leaders went by a fixed 32 MiB, followers by a limit that left out the write in hand and the batch being synced, and repairs by a limit for each ensemble.
A slice of the snapshot could also hold several large values, so it needed more room than anything kept for it.

**The fix.** [Credit](disk-credit.md). A slice now ends after one large value. The same check bounds the batch of a leader whose followers have quicker disks, at 192 MiB.

**The tests.** `fulldisk.TestOverwritesOfAnySizeLeaveRoomToDelete` (`-sizes 50` generates more), `store.TestWithinItsCreditAStoreCanAlwaysFreeItsGarbage`, `core.TestASliceOfTheSnapshotHasAtMostOneLargeValue`,
`sim.TestNoPeerSavesBeyondItsCredit`, `sim.TestDeletesGoOnWhenTheLastCreditIsGone` and `sim.TestALeaderRunsNoFurtherAheadThanFullFollowersCanCopy`, with seven planted bugs.

**The cost** is that of credit.

**What remains.** Credit counts free room that the store has not allocated, and another program can take that during a burst. To count only the ballast would close it, but a small store has about 5 MiB of that, so that a thousand idle nodes fit one disk.
Every larger burst would then be refused until the ballast had grown, and a filesystem that cannot allocate ahead would have no credit at all. So that was not built.
