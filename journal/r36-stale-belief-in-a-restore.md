# R36: one node that still believed in a restore stopped all backups

**Who found it.** An independent test of backups.

**How it showed.** The first node of the address was cut off from the others during a restore. The cluster opened and sold, but `backup` said that it was being restored.

**Cause.** The command believed the first node that answered, and an answer is no reason to try another.

**Fix.** A restore ends only once, so if that node says that it goes on, all are asked, and any that has heard of the end is used. A node that declines a cut for this reason no longer ends a follower.

**Test.** `admin.TestARestoreIsOverOnceAnyNodeSaysSo`.

**Cost.** A restore begins with one more call to each node. A backup's `--heal-after` and `--resume-after` still come from one node, and may be out of date if that is cut off.

**The second fix.** Each node now returns those settings with its part of a cut, and the backup records the ones of the latest revision (`admin.TestACutHasTheLatestSettingsOfAnyNode`). Nodes of release 0.3.0 return none.
