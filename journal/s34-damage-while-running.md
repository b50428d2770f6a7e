# S34: a running node never noticed that its log was gone

**How it showed.** An independent test of disks deleted the log of three nodes, one after another, or changed one byte of each. `status --healthy` passed in between. After a clean restart all three refused their directories.

**The cause.** Only a start read the log. Segments were also opened with `O_CREATE`, which made a missing one anew.

**The fix.** Every second the keeper lists the directory, and checks the identity and the lock. It also reads the log back, past the cache, and requires every write from the first that is needed to the last.
A pass goes at 512 KiB a second, or as fast as ends it in ten minutes, and passes begin at least ten seconds apart. A node that finds damage exits with status 78, so `status --healthy` fails until it is repaired.
If only a file without data is missing it exits with status 1, and its next start makes that again.

The pass takes no lock. A write that it cannot find is excused only if the log has since begun after it, or if it was in the newest frame and a later commit may have moved that.

**What we did not choose.** The node could rewrite its log from memory, which would also save the data if most logs were deleted at once. But it must acknowledge nothing until a whole round is done, every slice shows changes that are not yet saved, and the disk would stay in service.
So a node stops, as it does after a failed sync.

**The tests.** `store.TestARunningStoreNoticesDamage`, `store.TestASegmentThatHasBeenRemovedIsNotMadeAnew` and `server.TestAnIdleNodeStopsWhenItsFilesAreRemoved`, with the planted bugs `log-never-read-back` and `segment-made-anew`.
`store.TestASoundLogIsNeverCalledDamaged` runs passes without a pause beside 20,000 commits.

**The cost.** Reads of up to 512 KiB a second, or 17 MiB a second for a log of 10 GiB. Directories that are removed under a majority now stop those nodes within two seconds, so there is no longer time to back their memory up.

## Two things that the first fix missed

The check accepted any sound identity, even another node's, which the next start would refuse. It now compares the node's number.

The check also made `TestAnInterruptedFinalizeEndsByItself` fail about once in three runs of the whole suite. That test stood in for a failing disk by putting a directory in the place of the identity file, and the node now rightly stopped at its next look. A pause of 3 s after that step made it fail at once, with "identity: is a directory" in the node's log. The identity is now replaced through the same filesystem as the store's files, and the test has the fault disk fail just that rename. Its steps and checks are otherwise the same.
