# S7: one bad link left views pending for ever

**How it showed.** A node that was being given peers could not hear one leader, or got no large packets. The root heard it, so the moves were never called off. They took all of that
node's places for incoming copies, and `drain`, `remove` and the replacement of a lost node never ended (earlier measurements).

**Cause.** A move ended only by an install, or because its node was down or overfull.

**Fix.** For one bad link, the leader hands over to a peer that reaches the learner ([S3](s03-leader-that-cannot-repair.md)). If none does for 32 leases, or the heir does no better, the leader reports that
the move stands still. The root calls it off, and plans no move onto that node for 96 leases; other copies onto it that are under way go on. After that it is tried again, since there may be no other place.

Two more kinds of move never ended, and were fixed later:

- **A copy that gets on, but more slowly than the writes.** One copy of the state is enough for a learner that follows the writes. So once a leader has sent it eight times the state's size, over at least 32 leases, that move too is reported and called off.
- **A founding view,** which needs every member, and cannot be aborted. After 96 leases, a member that has long polled in vain or a leader that gets nowhere names the founder that is missing. The root founds the ensemble
  again without it, as it does without one that is down, so long as most of a whole list remains. It finishes its own founding view early. The node gets its peers later, by ordinary moves.

An independent audit and a review then found three more:

- **The root's leader was cut off from the only spare node,** and recorded it as down, so nothing was planned onto it. It now asks the root's other members to listen for a node that it does not hear, and one that most of them hear is not down
  (`core/witness.go`; `sim.TestANodeThatOnlyTheRootsLeaderCannotHearTakesPeers` and the test after it; `root-asks-no-witness`, `witness-does-not-listen` and `one-witness-is-enough`). While a node is down, that costs the root's leader a small message to each member four times in a lease.
  At first it asked about lost nodes too, for ever if one could not be replaced. Seed 2027027908 found that (`sim.TestALostNodeThatCannotBeReplacedLeavesTheClusterQuiet`; `witnesses-asked-about-the-lost`).
  Leaving out every lost node was wrong too, as a review showed, since one that still runs can hand its data on. So only those that are also down are left out (`sim.TestLostNodesThatOnlyTheRootsLeaderCannotHearGiveUpTheirPeers`; `no-witness-for-the-lost`).
- **A learner that heard no quorum did not poll,** so a leader that could not hear it never learned that others did. With two cut links and a dead member, the move was called off and tried again for ever. A learner now polls all the same,
  which changes nothing (`sim.TestALeaderHandsOverForALearnerThatHearsNoQuorum`; `cut-off-learner-keeps-quiet`).
- **A learner that rebooted or dropped out every 8 s, or a handover as often, restarted the wait for ever.** Each peer now also adds up how long it has led under the view while the learner took no keys in, and reports at 64 leases
  (`sim.TestAMoveThatStandsStillIsCalledOffThoughTheWaitIsInterrupted`; `interrupted-stall-unreported` and `handover-restarts-the-wait`).

A founder that answered polls and lost only its promises was never named, since each campaign got past its poll and then began afresh. A candidate now counts its campaigns that fail in a row for want of one founder's promise,
although a quorum have promised, and names that founder in the third, once the 96 leases are over (`sim.TestAFoundingViewGoesOnWithoutAFounderThatLosesOnlyItsPromises`; `unpromising-founder-unreported`).

A new leader of the root used to forget which nodes to avoid, and took 11 s to find out again. That is now a bit in the node's record, and a new leader starts the wait again
(`root.TestANewLeaderKnowsWhichNodesToAvoid` and `sim.TestANewRootLeaderAvoidsANodeOnWhichAMoveStoodStill`; `new-root-leader-shuns-nobody`).

**Tests.** `sim.TestACopyThatIsSlowerThanTheWritesIsCalledOffAndPlannedRound`, `sim.TestASlowCopyThatKeepsUpWithTheWritesIsNotCalledOff` and `sim.TestAFoundingViewGoesOnWithoutAMemberThatHoldsItUp` show the first two, with the planted bugs
`outrun-copy-goes-on`, `long-copy-called-off`, `silent-founder-unreported`, `all-founders-shunned` and `root-awaits-shunned-founder`. For the rest there are `sim.TestALeaderThatCannotReachALearnerHandsOver`, `sim.TestAMoveThatStandsStillIsCalledOffAndPlannedRound`, `sim.TestAMoveThatWasCalledOffIsTriedAgainIfThereIsNoOtherWay` and
`sim.TestSmallRepairsElsewhereDoNotHideAMoveThatStandsStill`, with the planted bugs `stalled-move-…`, `shunned-for-ever` and `small-steps-hide-a-stall`.

**What failed.** With a learner that answered probes and lost seals, handovers kept restarting the wait. Running the script on other random streams showed that. An independent review found that
small repairs of the same node in other ensembles restarted it too; only steps of 16 KiB count now, and only if the next request shows that they arrived.
Another found that two faulty founders took turns in the list for ever, so a founder is now left out for 384 leases, and that a cluster of three could never leave one out (`sim.TestAFoundingViewGoesOnWithoutAnyMinority`; `founder-returns-too-soon`).

**What remains.** The root's [first election](s07-the-first-election.md) was mended later. After `--accept-data-loss` no survivor is left out either, on purpose, since it may have the last copy of a write ([W2](w02-survivors-left-out.md)).

**Cost.** A leader's report has two more fields, in version 5 of the peer protocol. A copy that is called off starts again from nothing. Avoiding a node takes two decisions of the root, and a bit of its record in layout 5 of the disk.
Each change of the root's leader prolongs that by up to 96 leases, or 384 while an ensemble is being founded, even if the node has been mended and is the only spare one.

## When the root calls off a move, in release 0.3.0 (D is the lease period)

The root goes on from a learning or a joint view only when a leader reports it *installed*: a quorum, and every added peer, have acknowledged
something sent under it, while proven. From either it may abort, to stable(old). It calls off a move onto a node that is down or [overfull](../docs/protocol.md#full-nodes).
It also calls off one whose added peer has been [stranded](../docs/protocol.md#who-leads-and-why) for 32 D, or 11 s, or under a leader that was handed the lead for its sake, or has been sent eight times the state over 32 D or more, and so cannot follow the writes, or has taken no keys in while one peer has led for 64 D in all. It then plans no move onto that node for 96 D, and notes that in the node's record, so that a new leader starts the wait again. Copies onto it that are under way go on.
A node that says that it is set aside is the last resort when a peer must be replaced, unless it has taken the place of the lost node. A rebalance still gives it its share.
A node is *down* if the root's leader does not hear it, and nor do most of the root's other running members, whom it asks.
An ensemble is founded as joint(nobody, new), and serves no client until it is stable. If a founder that is up has held that back for 96 D, the members name it, and the root founds the ensemble again
without it, unless the data is being salvaged or no more than half of a whole list would remain.
