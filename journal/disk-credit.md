# Credit: one invariant in place of margins

**The problem.** Five bugs were gaps between thresholds that had each been tuned alone: [S27](s27-overwrites-wedge-a-disk.md), [S33](s33-inodes-and-quotas.md), [S25](s25-repairs-and-their-own-drafts.md), [A13](a13-no-room-for-a-second-copy.md) and [S15](s15-full-disks-and-a-power-cut.md).
The store's levels move only after a commit, and reach other nodes by heartbeat. A save cannot be taken back, and only the snapshot frees room, which must write first. So any burst that outran the levels could leave a disk from which no step was possible, even after a restart.

**The invariant.** From every state, some step that frees room or ends a repair can be taken. Each part is kept by refusing the step that would break it.

| Part | Who keeps it |
|---|---|
| The unused room is enough for a whole round of the snapshot. | The store gives the core a *credit* in bytes (`store/credit.go`). A leader's write, a follower's, a sweep, a withdrawal, and each change of a repair or of its reversal asks for it first (`ensemble/credit.go`). |
| A save that is put off gets its room. | The core says how much it wanted, and the snapshot goes on until that is there, or no garbage is left. Only then is the answer `OOM`. Deletes keep a little credit even then. |
| An ensemble can always commit what it has begun. | A leader has no more uncommitted than its followers have room for, plus the half of the margin that even a cramped one may copy. |
| A repair whose result fits can end. | Drafts do not count against the keys' growth. A draft that does not fit even alone replaces the old state, once a later one is committed. |

**What a round needs.** A segment is freed when the cursor has lapped the commit that ended it. Until then the snapshot writes its earlier slices again, which frees them piece by piece, and whatever has been added since, which may all lie just ahead of the cursor.
So the need is the log's changes, plus its largest piece, plus one slice that goes too far, and never more than the data and that slice. A byte that is saved lowers the unused room by one, and raises the need by at most one. So the credit is half of the difference.
The snapshot lowers both alike.

**Options.**

- *Larger margins, or refusing small disks.* The margins are in 128ths of the disk, and a write is up to 8 MiB, in each of eight lanes. No fixed figure suits both.
- *Telling overwrites from growth,* which would double their credit. A write can move bytes from one key to another, so followers would have to look up every key. Not built.
- *Credit for allocated room alone.* That would also hold against a program that fills the disk at the worst moment. But a small store has 5 MiB of ballast, so that a thousand nodes fit on one disk, and every burst on a new cluster would be refused or repaired. Not built.
- *Parking a write that lacks credit.* Reads wait behind parked requests, so it is refused as overload instead, and clients try again.

**Wrong guesses,** both found by `store.TestWithinItsCreditAStoreCanAlwaysFreeItsGarbage`, which generates the sizes of disk, values and batches, and ignores the levels:

- That a round never needs more than the data. The last slice can go a whole value too far, and the store learns of large values only after it has given credit for them. Five seeds of twelve stuck. It now always allows for one.
- That all garbage beyond two segments can be removed. A piece that is partly lapped always remains, so a store that was asked for the impossible went round for ever. 400 seeds pass since.

A third showed only on real nodes, with values of 1 MiB on disks of 40 MiB, in three runs of four. Credit was itself a new threshold, and ran out before the node was cramped, so no draft gave way and none could grow.
The store now derives the point at which it is cramped from the credit too (`store.TestRepairsAreCrampedBeforeTheyRunOutOfCredit`). All of 22 runs on disks of 32 to 100 MiB then passed.

**What it does not cover.** Disks of under 32 MiB have not been tried with the largest values. Another program can take free space after the credit has been given, and a quota shows only when it is first met. A burst that is larger than the ballast at that moment stalls the disk until there is room, or until a restart drops the batch.
Elections, metadata and the root's keys do not ask. They draw on a margin of two segments, and on half of the three that the snapshot leaves alone.

**The cost.** One call for each write on each peer, and nothing else on a disk with room. On a full disk, writes wait for the snapshot and get `NOTAPPLIED` meanwhile. On a full disk of under 256 MiB, one overwrite of more than a 32nd of the disk gets `OOM`.
