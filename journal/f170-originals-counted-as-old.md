# F170: original disks that were put back counted as old

**Who found it.** An independent test of the fix of [F26](f26-old-disks-elect.md).

**How it showed.** Three of six nodes were started from snapshots by mistake. The operator put the originals back, as `status` said. They were called old in turn, and their ensembles stayed stopped with every write.

**Cause.** A run was shown to the neighbours once any one peer was proven. With six nodes, some ensemble has only two of the copies, and proves them at once. The neighbours then held that run against the originals. Our tests had five nodes.

**The fix that was undone (F200).** In 5d725744 a disk that was known to be old showed no run until it had caught up, so its neighbours kept their evidence of the original, which then passed. We knew that the original lacks what its copy has saved, but guessed that only `--resume-with-majority` needs the veto there.

That was wrong. `recover --lost` and `--resume-after` also go on without a peer. A second independent test put the originals back as `status` advised, declared a dead node lost, and sold 6 of 6 seats twice. A stop is better than that, so every run that has a proven peer was shown again.

**Fix.** The verdict is for each ensemble. A run on an old disk tells its neighbours in which ensembles it has had a proven peer. They add those up over its runs, keep the position that they had seen before, and send both back. The original has that position, so it is old only in those ensembles. The copy lacks it, so it is old everywhere if it is restored again. Once a disk has caught up, its position stands for all ensembles as before.

| Option | Why not |
|---|---|
| Only mark such positions, and give the original a milder verdict. | The neighbours would drop their evidence, and the same old copies would pass if they were restored again. |
| Prove no peer of an old disk while any of its ensembles has stopped. | Sound ensembles would run with no spare peer until an operator came. |
| Name member lists in place of ensembles, which is shorter. | A copy and its original may have different lists for one ensemble. |

**Tests.** `sim.TestOriginalsAreOldOnlyWhereTheirCopiesHaveServed`, `sim.TestCopiesThatHaveServedElsewhereAreStillOldIfTheyAreRestoredAgain` and `sim.TestAnOriginalIsOldWhereverAnyRunOfItsCopyHasCounted`, with four planted bugs. `sim.TestAnOriginalThatLacksWhatItsCopyHasServedCountsAsOld` shows F200, with the planted bug `veto-lost-with-the-copy`. The simulator passed 5,000 ordinary seeds, and 1,500 each of upgrades and disasters.

**Cost.** It needs cluster version 4. While a disk is old, the heartbeats to and from its node carry a bit for each ensemble. A neighbour saves those about a lease period late, so an original passes in an ensemble where its copy was proven only in its last second. That is the same limit as for any old disk.
