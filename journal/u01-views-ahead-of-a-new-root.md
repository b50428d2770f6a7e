# U1: a root that was founded again gave one view version two lists

**How it showed.** An independent review suspected it, from a simulator with gossip's pushes off. A script now shows that it was real: the root's nodes are destroyed just after a move,
of which only they had heard by gossip. The new root then decides a version that the peers already hold with another list, and the check "one version has two views" fails.
Two such lists can have majorities that do not meet. It has not been seen on real processes, where gossip would have to lag in just this way.

**Cause.** A view also travels with its ensemble's messages, so peers can be ahead of the metadata of every node that survives. The new root started from that metadata alone.

**Fix.** A node's report now has the views that its peers hold beyond its metadata, retired peers included. Founding the root again already needs a report from every node that is not lost, and now
publishes the latest of those views together with the root's own. If the root's surviving keys have a later one still, that wins. A view may name a node of which no survivor has a record, which made
the planner panic. Such a node is recorded as lost, under the name `unknown-` and its id, and is replaced like any other.

**Test.** `sim.TestARefoundedRootGoesOnFromTheViewsThatPeersHold`, which catches the planted bug `new-root-ignores-peers`.

At first the unknown node was given one port three times, which is no address, so that `status` could not have read its answer. The test now checks that too.

**Word of the losses could be late.** In an independent review it had not reached every survivor after 60 s, in 3 of 800 random streams, and the root is founded again only once it has.
A digest at an equal revision got no answer, so a node without neighbours learned of a loss only if another happened to pick it. Now such a digest is answered if it lacks a lost node that its sender would take in,
which costs one small message. Answering whenever the lists differ could go on for ever, since a node takes in no removed node and a list has a limit (`gossip.TestListsThatCannotAgreeAreNotSentToAndFro`).
`gossip.TestWhoeverAsksHearsOfLostNodes` and `sim.TestWordOfALossReachesANodeThatOnlyAsks` fail without the fix, which the planted bug `asker-hears-of-no-loss` takes away.

**Rejected on paper.** Skipping a thousand versions, as the root does for itself, makes them unique. But it would go back to a list whose retired members have deleted their copies.

**What remains.** A view that only destroyed nodes held cannot be known. If most of a move's new list is destroyed with the root, writes under that last view are lost, which [eras and the census](eras.md) have since dealt with.

**Cost.** Reports have one more field, which is nearly always empty, and which earlier releases ignore.
