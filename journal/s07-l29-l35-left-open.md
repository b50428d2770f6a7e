# L29 and L35: short lists

S7, which was first left open with these, [has been fixed](s07-the-first-election.md).

## L29: a root of one or two peers

A list of two has no minority, so it stops when either peer dies, whether or not it is growing. Nor can the old peer of a list of one call its joint view off alone. A decision needs a majority of every active list, and
that peer's disk may be an old copy, from before the view was finished.

The only way round is never to have a list of two. We built that, in three lines of the planner: the root stays at one peer until there are three nodes. The death of the second node then no longer stops it.
But in a cluster of two, one old disk made the root forget a confirmed decision in silence, which a root of two does not (`sim.TestARootThatHasGrownToTwoKeepsADecisionThatOneDiskForgets`).
The other ensembles of such a cluster have two peers, and would stop all the same. So it trades a wait for a loss, and was not kept. `sim.TestKnownL29ARootOfOneStopsIfANewNodeDies` shows the wait.

## L35: an ensemble of three, and an election that meets an exit

This was noted when a joint view began with an empty peer. One faulty member then left the new list with a single proven one. [Learners](learners.md) have since removed that cause, but no test showed it.

`sim.TestAnEnsembleOfThreeOutlastsAFaultyPeerAndADeathDuringAMove` now plays 72 cases. One member is deaf, mute or loses large packets, any of the three is moved, and any of the four nodes dies in the learning or the joint view.
Wherever a sound majority is left, the ensemble takes a write within seconds, with the fault still there. Otherwise two peers of three are out of action, which no protocol can serve through. It then goes on as soon as the link is mended, with the dead node still dead.

The second half had been mended too: a candidate begins another round of confirming when a late promise arrives.
`sim.TestAHandoverGoesOnWhenAPromiserExits` requires the heir to serve within 30 ms, and catches the planted bug `late-promise-ignored`. We have not measured it again on real processes.
