# A14: the root moves peers onto nodes that are set aside

**How it showed.** It was admitted with the work on [slow nodes](slow-nodes.md) and [stuck leaders](stuck-leader.md).

**The cause.** A node told only its neighbours that it was set aside. The root plans by the nodes' records, which said who was down or overfull, but not who was slow.

**The fix.** A node now reports to the root when its record is wrong about being set aside, as it does about being overfull. When peers must be replaced, as after a drain or a loss, such a node is the planner's last resort.
It gets a seat only if no other node can take it, or if any other would crowd a zone. The worst effects had been dealt with before: a list whose members are all set aside elects a leader ([S1](s01-aside-candidates.md)), and a
move that stands still is called off and planned round ([S7](s07-moves-that-stand-still.md)).

**Tests.** `sim.TestADrainSparesANodeThatIsSetAside`, which used to be expected to fail, catches the planted bug `drain-onto-slow-nodes`. `placement.TestASlowNodeIsTheLastResortOfARepair` guards the other side.

**Rejected on paper.** Treating such a node as an overfull one would hold up the replacement of a dead peer where it is the only place. Since [overload sets sound nodes aside](a08-overload-sets-nodes-aside.md), it would also call off moves under load.

**What remains.** Moves that are already planned go on, for that reason.

**Cost.** The root makes a decision whenever a node is set aside or taken back. A node's record has one more bit, in layout 5 of the disk, and a report two more bytes, in version 6 of the peer protocol.
The other nodes take the slow one's share, so a drain can leave the fleet uneven until the next rebalance. If most nodes are set aside, the few others do all the copying, which then takes longer.

## A rebalance

At first a rebalance still gave such a node its share, because it promises to end even. Now it puts that share off. It plans all the other moves and notes the node as awaited, as it does one that [went down](r02-rebalance-done-but-uneven.md).
The root plans the rest when the node is back. `rebalance --wait` names the node, waits 30 s for it after the other moves, and then fails. Moves that were planned before the node was set aside still go on, since those very copies may be the cause.

The obvious way was to plan as if the node were down. But then it could not give peers up either, and an overloaded node is the one that most needs to. The others would also take its share, only to pass it on later.
So the shares stay as they are, and the node merely takes nothing. In the model, three nodes that return one after another are filled within the promised 1.2 times the fewest moves.

**Tests.** `sim.TestARebalanceGivesANodeThatIsSetAsideItsShareOnlyWhenItIsBack` catches the planted bugs `rebalance-onto-slow-nodes` and `slow-node-never-gets-its-share`.
There are also `root.TestARebalanceWaitsForEachNodeThatIsSetAside` and `operate.TestARebalanceThatIsFollowedWaitsForANodeThatIsSetAside`.

**Cost.** While a node is set aside, a rebalance is planned twice, to see whether that node is owed anything. A sound node that overload has set aside gets its share late, and after ten minutes only by another `rebalance`.
