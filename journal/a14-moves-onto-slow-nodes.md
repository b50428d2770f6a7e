# A14: the root moves peers onto nodes that are set aside (open)

**How it showed.** It was admitted with the work on [slow nodes](slow-nodes.md) and [stuck leaders](stuck-leader.md).

**The cause.** A node tells only its neighbours that it is set aside. The root plans by the nodes' records, which say who is down or overfull, but not who is slow.

**What has changed.** Its worst effects have been dealt with. A list whose members are all set aside elects a leader ([S1](s01-aside-candidates.md)), and a move that stands still is called off and planned round ([S7](s07-moves-that-stand-still.md)).
But a slow node that can finish a copy still gets its share of the peers.

**The test.** `sim.TestKnownA14PeersAreMovedOntoANodeThatIsSetAside` is expected to fail. It drains one node of seven while another is set aside, and that one gains peers for which a sound node was free.

**Why it is open.** No fix was built. To treat such a node as an overfull one would change the format of the records, and would hold up the replacement of a dead peer where the slow node is the only place for it.
Since [overload sets sound nodes aside](a08-overload-sets-nodes-aside.md), it would also call off moves under load. The planner needs a new kind of node, which is used only as a last resort.
