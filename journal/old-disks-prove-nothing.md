# A disk that is known to be old proves nothing

## The problem

Independent tests of 0.5.0 sold a seat twice in three ways while the nodes knew, or could have known, that a disk was old ([F26](f26-old-disks-elect.md), [F27](f27-recover-trusts-an-old-disk.md), [F29](f29-newcomers-oust-on-an-old-view.md)).
The election, `recover`, `status` and the root each had their own count of good disks, and only two paths of the election heeded [the veto](veto.md). It could not simply be heeded everywhere, since it also [condemned good disks](f25-an-old-disk-condemns-good-ones.md).

## The rule

`quorum.Rule.Intact` counts an old disk as an empty one, and everybody asks it. An election needs it, whoever votes. `status` reports lost data where it fails, and the root lets `recover --accept-data-loss` go on there.
A command that gives leave without a root asks `Rule.Elects` itself whether the peers that answered could elect a leader.

Once a veto can stop an ensemble, it must be exact. That took five changes, and the simulator now fails any run in which a disk that has never gone back is vetoed.

| Change | Without it |
|---|---|
| Steps rise from run to run, and start from the system clock. | An old neighbour condemns a good disk. |
| A node shows a run to a neighbour only once it has saved that it heard that neighbour. | A neighbour that heard it one way holds a run that it then forgets. |
| It keeps every run from the one that a neighbour names to the one in which it last heard it. | A neighbour whose notes lag behind its disk holds a run that is then forgotten. Two of 8,000 seeds with many restarts found that. |
| It shows no run until one of its peers is proven, [nor while its disk is old](f170-originals-counted-as-old.md). | An operator who starts three snapshots by mistake cannot put the good disks back, since they lack those runs. |
| Each peer saves the step at which it was last proven, and the verdict has the step that the disk lacks. | A peer that has been repaired counts as old until all of its node's are. |

## Wrong guesses

- **That the verdict could stay with the node.** The first version changed only the election, and 40 of 9,682 seeds then stopped for good or lost a proof. In the 19 that we read, a peer had been proven since its disk went back, but the root or another ensemble had not, or the evidence came late. With a step for each peer, 3 of 10,000 failed. In two, a disk went back twice, and a majority trusted it. So `--resume-with-majority` still goes by the verdict on the whole node. The third is below.
- **That runs could be numbered by counting.** A disk that has lost five runs is proven in a run with a lower number than a late witness has. The clock puts those in order. Safety does not rest on it, since steps never fall and pass any that a neighbour names. A wrong clock only makes a peer count as old for longer.
- **That every old disk in the new list of a move should count.** One seed moved a peer onto an old disk that had never held it, and stopped. Only one with a mark can pass an ended move off as unfinished.

## Before version 4

The two steps are new stored forms, so they wait for cluster version 4. Until then the verdict is the node's, and a node of 0.5.0 may be condemned wrongly. So an election of all five ignores the veto until `upgrade finalize`, as a candidate of 0.5.0 would anyway. The commands heed it at once.

Proofs are dated as soon as version 4 is in use, and a verdict that was saved before then binds no election. Without that, 15 of 8,000 seeds that finalize amid old disks stopped a node or an ensemble that had been repaired.
With it, one of 12,000 still stopped, and one of 4,000 after later changes. In both, most of an ensemble's disks had gone back, and one of those had been proven just before the upgrade was finalized, on a node that had not yet caught up. That is beyond the assumptions, and `recover --accept-data-loss` ends it.

## What it costs

- A position takes about four bytes more, and a heartbeat has two or three.
- A peer saves its standing once more whenever it is proven, in the same batch as its seal.
- An ensemble with three old or lost disks stops, even if the other two happen to have every write.
- A neighbour that hears a node, but is not heard by it, no longer follows its progress. The assumption already asked for a link both ways.
