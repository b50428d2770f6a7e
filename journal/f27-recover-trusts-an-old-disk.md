# F27: `recover --lost` counted an old disk as intact

**Who found it.** An independent test of 0.5.0.

**How it showed.** After a power cut two nodes stayed dark, and a third came back from a copy, which `status` knew. It advised `recover --lost`, which passed without `--yes`. A sold seat was then sold again.

**Cause.** `assessment.witnessed` had its own count of good disks, which left out only the empty ones.

**Fix.** It asks `Rule.Elects`, with the old disks among the votes. The command now wants `--yes`, and `status` does not suggest it. With `--yes` the ensemble stays stopped, as in [F26](f26-old-disks-elect.md).

**Tests.** `admin.TestDisksThatMayBeOldAreNoWitnesses` and `admin.TestOldDisksCountAsLostOnesUnlessTheirPeersHaveBeenProvenSince`.

**Cost.** That of [F28](f28-recover-on-an-old-view.md).
