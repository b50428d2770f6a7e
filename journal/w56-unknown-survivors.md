# W56: nodes that a new root had never heard of wiped the recovered cluster

**Who found it.** An independent test of recovery.

**How it showed.** One node was down while three joined. The other four were destroyed, and the three were paused. The cluster was recovered from the one, opened, and sold 500 seats. When the three woke, 182 of those were sold again.

**Cause.** The new root numbered views on from the survivor's, which were far behind. A peer adopts any higher version, and drops its keys if that has another founding. Nothing kept out a node without a record, nor its gossip. Ensembles that were not given up reused versions in the same way.

**Fix.** A new root [begins an era](eras.md). Its views are above all earlier ones, and a node that it does not know exits with status 78 and its keys. `--accept-data-loss` names the nodes that are known, and says to start any other first.

Reading on showed three more ways for the past to win, and all are closed. A returning node's list of lost nodes was believed. It could tell a survivor that it had been removed. And a late seal from a leader with a high epoch replaced a new generation's keys, even where the root had survived.

**Tests.** `fleet.TestNodesThatANewRootNeverHeardOfStopAndChangeNothing`; `sim.TestDisasters`, which catches `new-root-counts-on`; `sim.TestNodesFromBeforeANewRootDeclareNobodyLost`; and `sim.TestALeaderWhoseDataWasGivenUpSealsNobody`. The rule for handshakes [got its test later](t14-unchecked-fixes.md).

**Cost.** Such a node's copies are not used, although they may be the newest. It rejoins with an empty directory.
