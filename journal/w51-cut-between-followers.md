# W51: `ok-to-stop` let the hub of a cut network stop

**Found by** an independent test of the operator's tools.

**How it showed.** One node of five led everything. Two of the others lost their links to the remaining two. `ok-to-stop` allowed the leader to stop, `status` said "healthy" and "survives the loss of any 2 nodes",
and all five were ready. Without the leader, no key could be read.

**Cause.** A peer counted if its present leader and the answering node reached it. Nothing asked whether the peers reached each other.

**Fix.** Reports already list whom each node hears. A set of peers now counts as a majority only if one of them hears, and is heard by, enough of the others for each list.
`ok-to-stop`, the number of nodes that the cluster survives, and the zones that it survives all go by that. The members of a list that is only planned have no heartbeats yet, so there only a link that is known to be down counts against it.
A cluster with such a cut is not healthy, and each end names whom it cannot hear.

`/readyz` cannot protect the hub itself, but a disruption budget does once other nodes are unready. So a node is unready if it hears a bare majority of some ensemble, and a neighbour hears a member that it does not.
Failing whenever it hears only a bare majority was rejected: beside two dead nodes the last three would be unready, though they serve. Going by the root's record of who is down was rejected too, since that stands still with the root.

A review found two more gaps in readiness. A node that had restarted was asked to be in step only where it was in the old list, although the new list of a joint view votes too. And it did not wait at all for a leader that it could not call.
It must now be in step wherever it votes, and such a leader must at least have checked its peer.

**Tests.** `admin.TestThoseWhoRemainMustHearEachOther`, `admin.TestAPlannedListMustNotBeCutInTwo`, `admin.TestANodeThatHangsByOneNeighbourIsNotReadyWhileTheOthersRun`, `admin.TestANodeIsInDoubtWhereverItVotes`
and `admin.TestAfterAFullRestartANodeIsReadyOnlyByItsLeadersWord`.

**Cost.** One broken link now fails `status --healthy`, and so holds up a roll. A node that hears a bare majority asks for up to four reports in each check of its readiness, which it makes at most four times a second.
Asking only four could miss a cut in a large cluster, so it [now asks all](r51-readiness-asks-four.md).
