# F7: an import that was run again undid refunds

An independent test found it. The import was killed after its last order, a seat was refunded, and the second run wrote it again.

**Cause.** The last `Open` deleted the only record of the job.

**Fix.** Each ensemble [remembers the runs](jobs-that-are-remembered.md) that have opened it. The same file then writes nothing, unless a delete of its whole prefix has come between, or `--again` insists. It still compares the keys, and succeeds only if they are there, so that no script takes a free seat for an imported one. A second delete is refused in the same way.

**Tests.** `bulk.TestAJobThatIsOverIsDoneAgainOnlyIfThatIsInsistedOnOrAnotherHasCalledForIt`, and `e2e.TestAnExportsImportStaysClosedForAReplayAndNoCommandIsDoneTwice`, which repeats it after a restore too. `sim.TestShowSeeds` requires that no job is done twice unasked.

**Cost.** A script that empties one prefix every night needs `--again`.
