# S7: a new cluster waited for a founder that got no data

**Who found it.** The simulator, during the work on [moves that stand still](s07-moves-that-stand-still.md).

**How it showed.** One of five founders sent heartbeats and received no data. The root never had a leader, so nothing was founded.

**The cause.** Every peer started unproven, and an election without a proven majority needs all the members.

**What we had thought.** We took it for granted that the first election needed a weaker rule, and worked through three on paper:

- Four founders with no mark elect. That is unsafe: if two of the three that were sealed return with their first disks, and the third is cut off, the root is founded twice.
- Four founders that have never promised elect. That seems sound, but one failed campaign spoils it for good.
- Four must be sealed before anything is decided, and then four unmarked ones may elect. Proving would have to change as well.

None of them works for three peers, or for two faulty founders of five. The mistake was in the premise. A peer is unproven because an earlier run may have promised something that its disk has lost, and a founder's first run has no earlier one.

**The fix.** `init` claims every founder before any starts. So a process that has itself granted the claim is older than the cluster, and starts its peer of the root as proven. The rule for elections has not changed, and nor has any message.
The claim is also on the disk, but that does not count, since the disk may be a copy. Each attempt at `init` draws a new cluster id, and a claim names the process that answered its survey, so a late copy proves no other (`server.TestAClaimMakesAFounderOnlyOfTheProcessThatItNames`). A founder that restarts before its first seal is unproven, as it was before.

At first the token of `--runtime-dir` kept that proof across a restart. The simulator refused a peer that starts proven with no mark, in 3 of 200 seeds. We kept that check, since all first disks have the same stamp, and the token now waits for the seal.

**The tests.** `sim.TestANewClusterGoesOnWithoutFoundersThatGetNoData` catches the planted bug `first-election-needs-everyone`, and `sim.TestAFounderWhoseDiskGoesBackToInitDoesNotFoundTheRootAgain` catches `empty-founders-are-proven`.
`server.TestTheRootsFirstElectionDoesWithoutAFounderThatGetsNoData` uses real processes.

**The cost.** None. The other ensembles still give a running founder half a minute, so in the simulator they serve after 34 s with one deaf founder, and after 68 s with two. If no node is spare they then lack that peer, and `init` says so.
If most founders restart before the first election, it needs them all, like any election [after a power cut](restarts.md).
