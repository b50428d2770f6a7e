# R2: `rebalance --wait` said "Done." with most peers unmoved

**How it showed.** The new node paused for 10 s. The command said "Done." and exited 0 with a sixth of the peers moved (earlier measurements).

**Cause.** The root rightly calls off moves onto a node that stays down. The command took an empty plan for a finished one.

**Fix.** The command compares the end with what was planned. If a node is over a tenth short, and went down meanwhile, it waits up to 30 s for that node and plans again, three times at most. If the
node does not return, it fails and says so. If the node was away from the start, or the moves were called off for another reason, it says "Ended, but", and names the node.

An independent review found that the first version undid a `--cancel` given from another terminal. A cancel now writes the settings again, and the command plans again only if their revision is unchanged.

A rebalance that nobody followed still ended uneven. So the root's leader now remembers for which nodes it called moves off, and plans again when one is back. It forgets after ten minutes, so that data does not start
to move long after anybody asked, and when the settings are written, as by a cancel.

At first a new leader of the root did not know of the interruption. Now the node's record says that it is awaited, and a new leader starts the ten minutes again
(`root.TestANewRootLeaderResumesARebalance`, which used to be expected to fail, and `sim.TestANewRootLeaderResumesARebalanceWhenTheNodeIsBack`, which catches the planted bug `new-root-leader-awaits-nobody`).

An independent check found that the root waited only for a node that was down, and by its id. A new node that lost large packets for 16 s kept 1 to 54 of its 213 peers, and `--wait` exited 0. One that came back with an empty disk got none.
The root now waits for the machine, by its name, whether it is down, lost, or avoided because a move stood still. `--wait` counts by name too, and fails if moves stood still. The tests are
`sim.TestARebalanceWhoseMovesStoodStillIsTriedAgainUnlessCancelled`, which catches the planted bug `stalled-rebalance-dropped`, `root.TestARebalanceGoesOnWhenTheNodeIsBackWithAnEmptyDisk` and `operate.TestARebalanceFailsIfNoDataGetsThroughToTheNewNode`.

**Tests.** `operate.TestARebalanceGoesOnWhenANodeThatPausedIsBack`, `operate.TestARebalanceThatIsCancelledDuringAPauseStaysCancelled` and `root.TestARebalanceThatNobodyFollowsGoesOnAfterAPause`.

**What remains.** A node that is away for over ten minutes gets its peers only by another `rebalance`. So does one that was overfull, since the moves might fill it again. Both are on purpose.

**Cost.** `rebalance --wait` asks for one status first. Peers may start to move again up to ten minutes after a rebalance seemed to have ended, or after the last change of the root's leader in that time. While a link stays bad, the moves are tried about every 45 s until they are cancelled, as those of a drain are. A node's record has one more bit, in layout 5 of the disk.

**Moves that are called off as they are planned.** Another independent check ran `rebalance --wait` again while the root was still avoiding the new node. The plan was then empty, so the command said "already even" or "Done." of a node with no peers.
It now fails whenever the root is keeping moves back from a node that is up. `operate.TestARebalanceFailsIfNoDataGetsThroughToTheNewNode` runs it twice, and fails without that. So it also fails for up to 34 s after the link has been mended.

**A new node that is declared lost meanwhile.** The command said "Done." though nothing had moved, because it looked only at the nodes that were still active. It now fails, and names the node, if one that was to get peers is lost or removed at the end
and no machine has taken its name. `operate.TestARebalanceFailsIfTheNewNodeIsDeclaredLostMeanwhile` fails without that. A node that an operator drains meanwhile is meant to get nothing, and is no failure until it is removed.
