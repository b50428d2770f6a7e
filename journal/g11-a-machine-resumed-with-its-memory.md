# A machine that was resumed with its memory stayed proven

**Who found it.** A review of 0.5.0, by reading. The simulator then showed it.

**How it showed.** A, B and C saved a sale. C's machine went back to a snapshot of its disk and memory, and A and B went out of reach. C still had its boot and its proofs, so C, D and E elected a leader without the sale. That takes only one bad disk, at default settings.
If the process was stopped in the snapshot, its token did the same.

The simulator makes such a snapshot by playing the same seed twice, and moving the node from the world that stopped early into the other.

**Cause.** A node ignored any position of its own run, and a proven peer ignored the veto.

**Fix.** A node that is sent a later position of its run than it has told that neighbour saves the verdict, forgets its token and exits. So does one that lacks a later position than one of its proofs, whichever run that is of. It restarts as an old disk.
It must exit, since its boot may already have used the epochs and seqs that it would choose next. Three races had to be closed as well.

| Race | Rule |
|---|---|
| It votes before it has acted on the evidence. | A heartbeat with new evidence counts for nothing, so its sender never sees the node as up, and does not ask it. |
| It saves more, and so passes the evidence before it hears that. | It tells each neighbour only the position at which it last heard that neighbour. |
| Its clock went back too, so it counts on its lease, and gives the sale's seq to another write. | Its heartbeats are dated before the last, and are ignored. A peer obeys no node that it has not heard for a period, and takes no write from one that is dated before its last heartbeat. No election takes the state of an old disk. |

**Wrong guesses.** We first had a peer ignore every node that was not up. First seals to new members then raced with the first heartbeats, and moves caused elections: three scripts failed on 2 streams of 40.
Ignoring every write from a silent leader broke the script in which heartbeats queue for three seconds.

**What remains.** If no peer that it now hears had saved a later position, the node has seen nothing but a pause, during which A and B failed. Ending every proof after a pause would close that only where the clock shows one, and a pause beside two dead nodes would then stop the ensemble.
A hypervisor's generation id would tell, but we had no machine on which to test that. So it stays a known issue. A leader whose clock has gone back can also serve stale reads for the rest of its lease.

**Tests.** `sim.TestAMachineThatIsResumedWithItsMemoryLosesNoSale` has seven kinds of snapshot, each with three kinds of delay. `sim.TestAResumedMachineCannotCountPastTheEvidence` and `sim.TestNoElectionTakesTheStateOfAResumedLeader` have the rest, and `sim.TestKnownG11AResumedMachineThatNobodyNoticesLosesASale` what remains. `fleet.TestANodeStopsIfItsMemoryHasGoneBackWithItsDisk` takes a real token back. [An independent test](f171-resumed-from-before-a-restart.md) woke a frozen process in place of a snapshot.

**Cost.** A follower looks its leader up once more for each write. The check of proofs needs cluster version 4.
