# R68: one lasting fault doubled a node's probation again and again

**Who found it.** The simulator, with seed 199822855: "no recovery: #3 is still set aside".

**How it showed.** A node's disk was slow for about five seconds, in which it was set aside three times. It then stayed aside for 44 s, where about 15 are promised. After one more fault the wait was 80 s, which is longer than the simulator allows for a recovery.

**The cause.** When half of a neighbourhood is set aside, a node that seems well returns without its probation. Its disk was still slow, so it was set aside again, and each time counted as a relapse.
But the doubling is there because a probation has proved too short, and none had been sat out.

**The fix.** A relapse after such an early return leaves the probation as long as it was. We could have let the simulator wait for the longest probation, but that would have hidden this.

**The test.** `health.TestOnlyARelapseAfterAWholeProbationDoublesIt`. Other changes give the seed another course, and it has not been replayed with this change alone.

**The cost.** A node that was called back several times is tested again sooner.
