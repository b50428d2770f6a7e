# A13: a follower without room for a second copy never caught up

**How it showed.** It was admitted with the work on [full disks](full-disk.md). A follower that has missed writes to most of a large ensemble's values stays behind, although the new values would fit in place of the old.

**The cause.** A repair keeps the old and the new value of each key until it ends, because the peer may have acknowledged the old state. Since [S14](s14-a-repair-fills-the-disk.md) such a repair pauses before it fills the disk, and holds up the node's other repairs only for a while. But it does not end.

**What failed.** A first fix had a cramped peer give up its mark, and finish the repair in place like a new peer. But until the repair ended, that peer was a lost disk. With three peers, losing one other disk then left no majority with a mark
(`sim.TestAFollowerWithoutRoomForASecondCopyStillHelpsToSurviveALostDisk`). It was taken out again, and the bug stayed open in 0.3.0.

**The fix.** A mark says two things: that the disk is not an empty one, and which state it offers to an election. The first fix gave up both. Only the second takes room, and it is worthless once a later mark is committed: every election finds that one, with this peer or without it, so the old state is never the highest.

So a follower whose draft has had no room for two leases asks its leader what is committed. If that is beyond its own mark, and the result will fit, it keeps only the draft and takes the *hollow* mark, which is below every real one but not zero. It votes as before, and no election chooses differently (`ensemble/hollow.go`).
A seal that is not urgent would not have been enough to go by. It says that a quorum is being sent the writes, not that they have any.
The two new messages, and so the hollow mark, need cluster version 2.

**The tests** are in `lab/sim/hollow_test.go`, with the planted bugs `never-hollow`, `hollow-before-the-commit`, `hollow-state-chosen` and `hollow-digest-unsaved`. Every simulated run checks that no peer goes hollow before a later mark is committed.
With `-sizes 400`, peers were hollow in 61 storms, and all passed. `sim.TestANodeWithRoomForItsKeysCatchesUpWhateverItHasMissed` now includes a single ensemble that fills the disk.
The older stories of repairs that must pause, or must share their room, now run at version 1.

**The cost.** If every other copy is destroyed during the repair and the operator gives the data up, the ensemble restarts empty, where it would have restarted from this peer's old state.

**What remains.** A peer that its ensemble is waiting for may hold one of the needed copies of the last committed write. Unless a quorum of others has as much, it still needs room for both. That is [S15](s15-full-disks-and-a-power-cut.md).
