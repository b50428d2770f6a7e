# R29: finalizing ended an old `backup --follow` (partly open)

**Found by** an independent test of upgrades. `upgrade finalize` came just after the last restart, and succeeded. The old release's follower, which should have held it up, then stopped for good.

**Cause.** Only the node that took the command looked for followers. It keeps them in memory, so after a restart it knows of none until the next cut.

**Fix.** The call that already goes to every member now carries the version, and each looks. Release 0.3.0 ignores that field, and sends none.

**Test.** `admin.TestFinalizeHeedsAFollowerThatOnlyAnotherNodeKnows`.

**Cost.** None known.

**What remains.** Every node forgets a follower that has been out of reach for 15 s.
A longer memory would only move that line, since a follower that is out of reach looks like one that was stopped for good, and each of those would then hold up an upgrade for as long.
The old command's exit cannot be changed. It says why, and its last cut stays whole.
Remembering each follower until its directory returns with a newer release would not be enough either. Nodes of 0.3.0 store nothing of it, so one that is away for the whole roll is unknown to every new process.
`upgrade.TestKnownR29FinalizeEndsABackupThatHasBeenOutOfReach` shows it, by pausing a real follower.
