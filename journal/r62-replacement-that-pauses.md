# R62: a replacement that paused while it was filled stayed almost empty

**Who found it.** An independent test that checked clients' records.

**How it showed.** One of nine nodes was replaced, and was down for 10 s once its refill had begun. It ended with about 40 of its 2,276 peers, and `status --healthy` passed.

**Cause.** After 7 s the root calls off moves onto a node that is down, and gives the lost node's places to others. It remembered such a node, to go on when it was back, only if the moves had been those of a rebalance.

**Fix.** It now also remembers an heir whenever a plan finds its lost node still in a list. That covers an heir which was down before any move was planned. Its return starts a rebalance. Leaving the places empty until then was rejected, since those ensembles would have a peer fewer for up to ten minutes.

**Test.** `root.TestAReplacementThatPausesWhileItIsFilledGetsItsShare`.

## A plan with one move too many

A fresh seed of `placement.TestAnyFleetStaysEvenAsItGrowsAndShrinks` gave five moves where four would do, against the promised 1.2 times. Two lists of three were filled from the same two of three new nodes. The third then took a seat from an old member, though it could have had one of the new seats for nothing. The planner now tries such free chains first. The case is in `TestFewPeersMoveWhenZonesBlockDirectMoves`.
