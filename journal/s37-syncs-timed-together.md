# S37: a commit of several syncs was timed as one

**How it showed.** An independent test of slow disks delayed every sync by 400 ms. Nodes said every 4 s that their disks had stalled, and lost their leases.

**The cause.** A batch that does not fit its segment is written in parts, each with a sync. The clock for a stall started once, for the whole batch.

**The fix.** The store reports each sync that another will follow, the directory's too, and that restarts the clock. A wait for room reports nothing, and is still a stall.
The monitor of slow nodes is still given the whole commit's time, on purpose: elections use that figure for how long an answer may wait.

**The tests.** `store.TestACommitReportsEachSyncThatAnotherFollows`, and `sim.TestACommitOfSeveralSyncsIsNoStall` with the planted bug `parts-timed-together`.

**The cost.** None measured. We did not move a large batch to a segment of its own, which would save syncs, but waste the rest of the last segment.
