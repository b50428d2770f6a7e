# A13: a follower without room for a second copy never catches up (open)

**How it showed.** It was admitted with the work on [full disks](full-disk.md). A follower that has missed writes to most of a large ensemble's values stays behind, although the new values would fit in place of the old.

**The cause.** A repair keeps the old and the new value of each key until it ends, because the peer may have acknowledged the old state. Since [S14](s14-a-repair-fills-the-disk.md) such a repair pauses before it fills the disk, and holds up the node's other repairs only for a while. But it does not end.

**The test.** `sim.TestKnownA13AFollowerWithoutRoomForASecondCopyNeverCatchesUp` is expected to fail. The follower has room for its keys and half as much again, and is still behind after ten minutes. It catches up once it is given room.

**Why it is open.** A fix was built and taken out again. A cramped peer that no quorum was waiting for gave up its mark, kept only its draft, and finished the repair in place, like a new peer. That made the test pass.
But until the repair ends, such a peer is a lost disk. With three peers, losing one other disk then left no majority with a mark, and the ensemble stayed down although a sound disk had every write.
As things are it goes on (`sim.TestAFollowerWithoutRoomForASecondCopyStillHelpsToSurviveALostDisk`, which failed with that fix). No node may use up the allowance for lost disks by itself, since it cannot know that no other is about to be lost.
Meanwhile `status` shows the peer as catching up, and [the remedy](../docs/operations.md#when-a-node-is-full) is to give its node room.
