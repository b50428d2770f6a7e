# F170: original disks that were put back counted as old

**Who found it.** An independent test of the fix of [F26](f26-old-disks-elect.md).

**How it showed.** Three of six nodes were started from snapshots by mistake. The operator put the originals back, as `status` said. They were called old in turn, and their ensembles stayed stopped with every write.

**Cause.** A run was shown to the neighbours once any one peer was proven. With six nodes, some ensemble has only two of the copies, and proves them at once. The neighbours then held that run against the originals. Our tests had five nodes.

**The fix that was undone (F200).** In 5d725744 a disk that was known to be old showed no run until it had caught up, so its neighbours kept their evidence of the original, which then passed. We knew that the original lacks what its copy has saved, but guessed that only `--resume-with-majority` needs the veto there.

That was wrong. `recover --lost` and `--resume-after` also go on without a peer. A second independent test put the originals back as `status` advised, declared a dead node lost, and sold 6 of 6 seats twice. A stop is better than that, so every run that has a proven peer is shown again.

**Other options.** A mark on such positions, by which the original would take a milder verdict, is worse. The neighbours would drop their evidence, and the same old copies would pass if they were restored again. A verdict for each ensemble should work, but has not been tried.

**Tests.** `sim.TestKnownF170OriginalsCountAsOldOnceTheirCopiesHaveServed` shows the stop. `sim.TestAnOriginalThatLacksWhatItsCopyHasServedCountsAsOld` shows F200, with the planted bug `veto-lost-with-the-copy`.
