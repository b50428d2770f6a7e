# R21: a copy that only just fits is called off, and begun again

**How it showed.** An independent check filled five disks of 96 MiB with 400 KB values in two ensembles, until growth was refused, and then emptied one disk. Its node copied the keys, deleted them and began again, for 40 s in one run of two, and for three minutes in another.
47501fc did so too. Nothing was lost, and both ensembles served on four peers. The node healed in one run each with disks 90% full, with 16 ensembles, with 40 KB values, and with disks of 256 MiB.

**The cause.** Three more runs logged each change in the node's room. All healed, but in two the node was overfull for moments near the end of its copy. The keys took about 63 MiB, and the tables up to 69 MiB while checkpoints awaited their compaction.
That left just under the 18 MiB below which such a disk is overfull. A log that is long because its checkpoint is late has the same effect. A node reports its room to the root as it is at that instant, every half lease.
The root then calls the move off, and the retired peer drops its keys, which makes room for the next try. In one of the three runs, the node was seen to drop an ensemble's keys and fetch them again. A run that did not heal has not been traced.

**The test.** In the simulator, a node was overfull for one lease during a move, and the move was called off. The simulator has no compactions, so the test shows one round, and not that it repeats.

**Why it stayed open in 0.3.0.** The likely fix was to report being overfull only once that has lasted some leases. That changes when the root turns moves away from a disk that really is full, and there was no time left to test it.

**With [the rolling snapshot](rolling-snapshot.md)** there are no compactions. On the same full disks, an emptied node healed in about a second, six times of six. The root still calls a move off for a moment's shortage.

**The fix.** A node that is being moved onto now tells the root that it is overfull only once that has lasted eight leases. Its copies pause by themselves meanwhile, so the wait takes no room. Any other node says so at once, and so is given no new move.
`sim.TestANodeThatIsOverfullForAMomentKeepsItsCopy` shows it, with the planted bug `passing-shortage-ends-a-move`. The cost is that a move onto a disk that really is too small is called off eight leases later.
