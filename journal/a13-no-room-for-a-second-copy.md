# A13: a follower without room for a second copy never catches up (open)

**How it showed.** It was admitted with the work on [full disks](full-disk.md). A follower that has missed writes to most of a large ensemble's values stays behind, although the new values would fit in place of the old.

**The cause.** A repair keeps the old and the new value of each key until it ends, because the peer may have acknowledged the old state. Since [S14](s14-a-repair-fills-the-disk.md) such a repair pauses before it fills the disk, and holds up the node's other repairs only for a while. But it does not end.

**The test.** `sim.TestKnownA13AFollowerWithoutRoomForASecondCopyNeverCatchesUp` is expected to fail. The follower has room for its keys and half as much again, and is still behind after ten minutes. It catches up once it is given room.

**Why it is open.** No fix was built. The peer would have to throw its old state away, and would then count as a lost disk. That could turn a peer that is behind into a write that is lost.
Meanwhile `status` shows the peer as catching up, and [the remedy](../docs/operations.md#when-a-node-is-full) is to give its node room.
