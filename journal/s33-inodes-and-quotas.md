# S33: a disk without inodes stalled a node that had almost no data

**How it showed.** An independent test of full disks had another program take every inode. After 7.5 MB of overwrites the nodes stalled, and reported 591 MiB free.

**The cause.** The store took the free bytes of `statfs` for its own, and dropped the error each time that it failed to make a segment. So the snapshot kept the slow pace of an empty disk, and the log ran through the ballast. A quota does the same.

**The fix.** What the filesystem does outranks what it says. From a segment that is refused until one is made, the store counts only on the files that it has, and gives none back. It tries again every second.
On Linux it also reads the number of free inodes, so an idle node reports the shortage before any write meets it.

**The tests.** `fulldisk.TestAnotherProgramTakesEveryInode`, and `store.TestAQuotaRefusesGrowthBeforeAnyCommitLacksRoom` with the planted bug `quota-unseen`.

**The cost.** A second `statfs` for each measurement. A node that has met its quota keeps its files, however much is deleted, until the quota is raised or it restarts. Giving them back would let it forget the limit, and meet it again with a burst.
