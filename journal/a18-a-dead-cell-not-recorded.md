# A18: a cell that died as a whole was not recorded as down

**Found by** the simulator, when fleets were first [divided into cells](cheap-fleets.md).

**How it showed.** All five nodes of a cell crashed, and the metadata went on calling them alive, so plans could try to move peers onto them.

**Cause.** Only neighbours report a silent node, and a cell's nodes have no neighbours but each other.

**Fix.** Every two leases the root's leader *hails* one node in each part of the fleet that the root's peers do not see (`root/patrol.go`). If one does not answer, the next round hails its neighbours too. Those that are then silent become ordinary suspects:
the leader and its witnesses listen for their heartbeats, and only that decides who is down. So a lost hail cannot make a sound node count as down. A dead cell is recorded within ten leases.

| Option | Why not |
|---|---|
| Heartbeats from the root's leader to a node of each cell | At 1,000 nodes that is 200 more neighbours, and 16 times the messages of the hails. |
| The same, a few cells at a time | A node is set aside when most of its neighbours accuse it. Passing neighbours would never stay long enough to accuse, and so would shield a slow leader of the root. |
| A ring, in which each node also watches the next | Every node would have six neighbours in place of four. |
| The pings or gossip digests that nodes already send | Neither is answered by a stranger that has nothing new. |

These were judged from the code, and none was built.

**Tests.** `sim.TestASilentCellIsRecordedAsDown`, with the planted bugs `no-patrol` and `patrol-doubts-only-spokesmen`, and `sim.TestACellThatOnlyTheRootsLeaderCannotHearIsNotDown`.

**Cost.** Three bytes of payload each way for each cell in two leases, which works out at under 300 hails a second at 1,000 nodes, and a connection to a node of each cell. The two messages are new, so they wait for cluster version 2.
The roll call before healing stays: it works at version 1, and it makes healing wait for a cell that has died only just now.
