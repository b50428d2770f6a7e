# F25: one old disk had every good disk marked as old

**Who found it.** An independent test of 0.5.0.

**How it showed.** Five nodes with `--resume-after` restarted eight times. After a power cut one stayed dark, and one came back from an earlier copy. All four took their disks to be old, and nothing was served.

**Cause.** A disk keeps its last eight runs, and those that its neighbours last named. The old disk named an earlier one, and a run that a disk does not remember counted as a veto.

**Fix.** Steps now rise from run to run. A position that is no later than the last run which that neighbour has named shows only that the neighbour has gone back, and is ignored.

| Other options | |
|---|---|
| Ignore a neighbour that this node has found to be old | Neither can tell. Each is sent a run that it does not know, so the two cases look alike. |
| Keep every run | The record is saved up to three times a second, and a crash loop would grow it without end. |

**The same mistake elsewhere.** A neighbour that first heard a node over a one-way link kept a run that the node did not keep for it. And heartbeats from before a node's first tick had no evidence, yet counted as its say.

**Tests.** `sim.TestAnOldDiskCondemnsNoGoodOne`, `sim.TestANodeIsNotBlamedForARunThatItDidNotKnowWasSeen`, `sim.TestANodeKeepsARunThatANeighbourHasNotYetNamed`, `sim.TestAFirstHeartbeatHasItsSendersEvidence` and `lineage.TestADiskIsOldOnlyByAPositionThatItHasNotReached`.
The last replaces a test which required the false veto. Every simulated run now checks that no good disk is vetoed.

**Cost.** See [the design](old-disks-prove-nothing.md). Runs of 0.5.0 have no order, so the old rule holds for a neighbour until it has named a run of this release, or the node has restarted at cluster version 4.
