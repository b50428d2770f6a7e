# S7: one bad link left views pending for ever

**How it showed.** A node that was being given peers could not hear one leader, or got no large packets. The root heard it, so the moves were never called off. They took all of that
node's places for incoming copies, and `drain`, `remove` and the replacement of a lost node never ended (earlier measurements).

**Cause.** A move ended only by an install, or because its node was down or overfull.

**Fix.** For one bad link, the leader hands over to a peer that reaches the learner ([S3](s03-leader-that-cannot-repair.md)). If none does for 32 leases, or the heir does no better, the leader reports that
the move stands still. The root calls it off, and plans no move onto that node for 96 leases; other copies onto it that are under way go on. After that it is tried again, since there may be no other place.

**Tests.** `sim.TestALeaderThatCannotReachALearnerHandsOver`, `sim.TestAMoveThatStandsStillIsCalledOffAndPlannedRound`, `sim.TestAMoveThatWasCalledOffIsTriedAgainIfThereIsNoOtherWay` and
`sim.TestSmallRepairsElsewhereDoNotHideAMoveThatStandsStill`, with the planted bugs `stalled-move-…`, `shunned-for-ever` and `small-steps-hide-a-stall`.

**What failed.** With a learner that answered probes and lost seals, handovers kept restarting the wait. Running the script on other random streams showed that. An independent review found that
small repairs of the same node in other ensembles restarted it too; only steps of 16 KiB count now, and only if the next request shows that they arrived.

**What remains.** A founding view cannot be called off. A copy that gets on, but more slowly than the writes, is not called off either. A new leader of the root forgets which nodes to avoid, and finds out again in 11 s.

**Cost.** A leader's report has one more field, in version 5 of the peer protocol. A copy that is called off starts again from nothing.
