# F8: after a loss, the delete that `status` advised deleted new sales

An independent test found it. A delete was killed while it opened its prefix, and ensemble 0 then lost its data. The second run mended the closures, found none left, and began afresh.

**Cause.** Only ensemble 0 knew that the job had finished, and the mending's verdict was thrown away.

**Fix.** Every ensemble that a job opens [remembers it](jobs-that-are-remembered.md), and a command reads them all. So this is a repeat like [F7](f07-a-second-import.md), even if the survivors had missed the whole end of the job. For a job that is over, `status` advises `tutti open --prefix`, which changes no key.

Two suspicions about the mending proved right. One that stalled closed a show that had been finished since, which the rule of [F5](f05-a-command-cut-off-in-its-count.md) ends. And old copies of two jobs that overlap blocked it for good. It now closes both, and either may then be finished or deleted.

**Tests.** `bulk.TestADeleteThatIsRunAgainAfterALossDeletesNoLaterSale` sends ensemble 0 back to every earlier step. See also `bulk.TestAMendingThatStallsClosesNoShowThatHasBeenFinishedSince`, `bulk.TestOldCopiesOfJobsThatOverlapBlockNeitherTheMendingNorEachOther` and `sim.TestShowLossSeeds`.

**Cost.** Each ensemble keeps up to about 640 bytes of runs, and each job has one more round of reads.
