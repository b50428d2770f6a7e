# W62: a key that survives a loss may have a lost write's version

**Who found it.** The simulator, in about one of twelve seeds, once it lost majorities under load.

**How it shows.** A leader is cut off with a write that never commits. Its successor gives the same version to another write, which is acknowledged. All but the old leader are destroyed, and their data is given up. If both writes were of one key, that key now has the acknowledged version and the other value. A compare-and-set with that version wins, if its client has kept the version through the recovery and has the new name or none.

**Cause.** An election goes on from the chosen mark, which is safe while uncommitted writes can never come back. Giving up data can bring them back. The new generation applies only to later writes.

**Fix.** Under the founding view, before any client is served, the leader gives every key the generation's first seq as its version. No write has that number, and the keys of one hold still share a version. It uses ordinary writes of 64 KB, so no format changes, and a successor goes on with what is left. It reports the view installed only once they are all committed. The versions inside marks and pools are raised too. Keys that have ended keep theirs, since the horizon goes by them, and so do commits, which must stay in doubt.

| Option | Why not |
|---|---|
| Have each election skip as many seqs as a leader may leave uncommitted | It is one line, but every cluster's versions would jump by 8,192 at a failover, and it does nothing for what earlier releases have written. |
| Rewrite the table as the election is won | A large ensemble would hold up its whole node, and make one huge commit. |

**Tests.** `sim.TestAKeyThatSurvivesALossNeverHasALostWritesVersion`, `sim.TestEveryKeyGetsANewVersionThoughTheLeaderCrashesHalfway` and `kv.TestARenewalChangesEveryVersionThatClientsSeeAndNothingElse`. Every seed now fails if a version outlives a loss.

**Cost.** The keys of the ensembles that were given up are written once more before they can be opened. No version in the operator's records or in a saved reply matches afterwards, just as after a restore. A leader that still runs 0.3.0 renews nothing.
