# S14: a repair filled a follower's disk, and stalled that node for good

**How it showed.** In earlier measurements, one ensemble took 55% of each disk, and was overwritten while two nodes were away. Their repairs filled their disks to the last byte.
They stayed stalled after every key had been deleted, and through a restart. The second copy was not counted against `--memory-limit` either.

**The cause.** A repair keeps the old and the new value of each key until it ends. An overfull follower judged it only by the size of the result, which was no more than it had.

**The fix.**

- A peer counts what its draft keeps beside its keys, also after a restart. That counts against the disk and the memory, as do the pages that the draft has had to copy.
- Well beyond overfull, a node is *cramped*, and large repairs and fetches pause (`Peer.lacksRoomToCopy`). They go on when there is room, or when the source has shrunk to what has been copied.
- A repair saves a bounded amount of old values at a time (`Peer.originalsLimit`), and leaves the rest to a later pass.

**The tests.** `fulldisk.TestARepairLeavesRoomToDelete`, `sim.TestARepairCountsItsSecondCopyAndPausesWhenCramped` and `sim.TestARepairThatDeletesLargeValuesSavesThemInSmallBatches`.
The planted bugs `cramped-repair-goes-on` and `originals-in-one-batch` each take a part of the fix away.

**What failed.** The first two points mended the case that had shown the bug, but the new test still stalled both nodes. The store's figures showed why: the repair had paused in time, and then
the deletes came. A delete is a few bytes in a message, but the repair saves the whole old value, so one batch took 6.5 MiB of the 7.5 that were left.

That test failed once more, in a run of all the tests on two cores: one node's disk filled to the last byte, and stayed stalled. With keys that take 56 to 62% of the disk, it failed in 5 runs of 12.
As the repair's deletes freed room, the node stopped being overfull, and the bound on a batch of old values rose to 16 MiB. A disk of 64 MiB cannot hold that in its log, a checkpoint and a compaction at once.
The bound is now also within what the store lets wait for a commit, which is a 16th of a small disk. None of 34 such runs failed after that. The test is unchanged, and `sim.TestARepairSavesOriginalsInBatchesThatSuitASmallDisk`
fails without the fix, as does the planted bug `originals-outgrow-a-small-disk`. Nothing changes on disks of 256 MiB and more.

An independent review found two repairs that the fix paused for ever, and that 47501fc had finished:

- A draft was counted on top of the room reserved for the holds that it replaced. Confirms go to one of the two, never to both (`sim.TestARepairMayUseTheRoomReservedForTheHoldsThatItReplaces`). Reservations alone no longer stop a repair.
- Eight drafts shared the room that any one of them needed to end. A large repair now goes on freely only while it could end even if every key differed, and otherwise only alone (`sim.TestRepairsThatFitOneByOneAllEnd`).
  That still left a node stuck in one run of three, probably because the room shrinks as the logs grow. So on a cramped node all large drafts but one are now given up (`sim.TestRepairsThatHoldEachOthersRoomGiveWay`).

That one draft then kept the room even if it could never fit, and the node's other large repairs waited for ever. Now another displaces it once it has taken no step for 32 leases, and it displaces none itself for six minutes
(`sim.TestADraftThatCanNeverFitHoldsUpNoOtherRepair` and `sim.TestTwoDraftsThatCanNeverFitAreNotCopiedInTurn`, with the planted bugs `misfit-keeps-the-room` and `misfits-take-turns`).

**The pause itself could stop an ensemble for good,** and so failed `fulldisk.TestWritesThatAreNoGrowthFitAFullDisk/confirms_after_an_intruder` in a full run of the tests. Every node there ends up cramped, and a single write is enough for a
large draft. After a stall, a majority was a few writes behind, their repairs paused, and nothing could free any room. With three nodes frozen now and then near the end, that test failed in 4 runs of 50, and with the following fix in none of 40.
Now a repair that its ensemble waits for may keep up to 8 MiB on a cramped node, or a 32nd of a disk of under 256 MiB. They go one at a time, but the last may still be giving its copy up, so twice that can be in use for a moment
(`sim.TestCrampedFollowersCopyALittleForAnEnsembleThatWaits`, with the planted bugs `awaited-repair-pauses` and `awaited-repair-unbounded`). One that needs more still waits for room, as in [A13](README.md#the-bugs-of-47501fc).
An independent review found that several of those were then copied and given up in turn for ever. Each now waits six minutes before it tries again (`sim.TestRepairsThatOutgrowThatLittleAreNotCopiedInTurn`; `outgrown-repairs-take-turns`).

`status` also said only "Wait a moment" of an ensemble that waited for such a peer, and now asks for room.

We did not let the peer throw its old state away to make room. It may have acknowledged that state, and would then count as a lost disk.

**The cost.** A paused follower is no protection against another failure, and an ensemble that has no majority without it waits until it is given room. Before, that repair went on, and either just fitted or stalled every ensemble of the node.
A draft that is given up must be copied again. One that can never fit holds up the node's other large repairs for 11 to 17 s each. A node refuses growth sooner during a large repair. A start during a repair reads that peer's draft once more.

**Another program can still take the room that a compaction was counting on.** On a disk that it has filled, each step spends ballast and then frees as much. If the program goes on writing between the steps, one compaction hands it the whole ballast,
and then even deleting every key frees nothing until the operator gives some room. The pauses in spending do not help, since each write succeeds. `store.TestKnownS14AnotherProgramTakesWhatACompactionFrees` is expected to fail.
Taking freed blocks back at once would only narrow the window; to close it, tables would have to be written into the ballast's own blocks, which [was not built](full-disk.md#the-ballast-was-given-away).
We also suspected the checkpoints that are made during a compaction, which the ballast does not cover. A trial showed that the next compaction frees them faster than it copies them.
