# S54: a directory of 0.3.0 did not start where no file could be made

**How it showed.** An independent test of disks filled an XFS, or used up the inodes of an ext4, and then upgraded the node. It exited with `ECHO: no space left on device`, though its ballast was whole.
The bug came with [the echo](l23-the-end-of-the-log.md), and was never released.

**The cause.** A start made `ECHO` in order to read it. That is before it knows which segments are ballast, so it could give up none.

**The fix.** A missing file reads as an empty one. It is made once the ballast is known, and like any other write it is given some of that if it finds no room.
We did not let the store run without the file, since its commits would then lack the echo's protection. Nor did we rename a spare segment, which has the wrong size and holds old frames.

**The test.** `store.TestTheBallastMakesRoomForAMissingEcho`.

**The cost.** On such a disk, 512 KiB of ballast, rounded up to whole segments, once.

**What remains.** That first start still fails if there is no ballast left, or if another program takes what is given up at once. Nothing is lost, and it succeeds when there is room for a file.

## The same want of room, for a copy

The same test killed a node on a filled ext2, and its next start said that `its last commit must be copied`. We reproduced that message on a disk in memory that, like ext2, cannot allocate ahead.
There a store has no ballast, and `ECHO` has only the blocks that it has used. A commit reached the zeroes that the log writes ahead, but its echo found no room. The next start had to copy that doubtful frame, and wanted an echo for the copy too.

A start whose copy finds no room now tries it without an echo, and then syncs the witness, which serves as a receipt. `store.TestACommitWhoseEchoFoundNoRoomDoesNotStopAStart` shows it, and that later damage to the frame is still noticed.
If the log itself has no room for the copy, the start is refused, as it was in 0.3.0.
