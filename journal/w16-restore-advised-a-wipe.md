# W16: a restore that had finished advised wiping its cluster

**How it showed.** An independent check cut the operator's link just after a restore had sent its last command. The cluster opened, and gateways followed it and sold. The tool said that the restore had not finished and that clients were refused.
Run again, as it advised, it said to start the nodes with empty data directories. An operator who did so lost a confirmed sale, in two trials of two.

**Cause.** The first message called an unknown outcome a failure. The second took every open cluster for one that the operator wanted to be rid of.

**Fix.** The first message now says that the restore may have finished. The second says that the cluster is open and may have made sales, that nothing has been changed, and that a restore which was cut short had finished. It no longer advises emptying anything.
The second run still exits with 1. An open cluster keeps no record of the backup that it came from, so "Restored." could be said of the wrong one.

**Test.** `operate.TestARestoreThatIsRunAgainDoesNotAdviseWipingItsCluster` fails without the fix.

**Cost.** None.
