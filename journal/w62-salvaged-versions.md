# W62: a key that survives a loss may have a lost write's version

**Who found it.** The simulator, in about one of twelve seeds, once it lost majorities under load. It is not fixed.

**How it shows.** A leader is cut off with a write that never commits. Its successor gives the same version to another write, which is acknowledged. All but the old leader are destroyed, and their data is given up. If both writes were of one key, that key now has the acknowledged version and the other value. A compare-and-set with that version wins, if its client has kept the version through the recovery and has the new name or none.

**Cause.** An election goes on from the chosen mark, which is safe while uncommitted writes can never come back. Giving up data can bring them back. The new generation applies only to later writes.

**Options, none of them built.**

- Give every surviving key a new version at the founding. Horizons, pools, marks and saved replies all hold versions, and a repair finds changes by them. Every version in the operator's records would also stop matching, just before a replay.
- Have each election skip as many seqs as a leader may leave uncommitted, for each epoch in between. That changes the versions, and the root's revisions, of every cluster.

**Test.** `sim.TestKnownW62AKeyThatSurvivesALossMayHaveALostWritesVersion`. The simulator's check for reused versions leaves out just this case: a write of a generation that was given up, which was never acknowledged.
