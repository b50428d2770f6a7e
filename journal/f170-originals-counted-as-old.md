# F170: original disks that were put back counted as old

**Who found it.** An independent test of the fix of [F26](f26-old-disks-elect.md).

**How it showed.** Three of six nodes were started from snapshots by mistake. The operator put the originals back, as `status` said. They were called old in turn, and their ensembles stayed stopped with every write.

**Cause.** A run was shown to the neighbours once any one peer was proven. With six nodes, some ensemble has only two of the copies, and proves them at once. The neighbours then held that run against the originals. Our tests had five nodes.

**The fix that was undone (F200).** In 5d725744 a disk that was known to be old showed no run until it had caught up, so its neighbours kept their evidence of the original, which then passed. We knew that the original lacks what its copy has saved, but guessed that only `--resume-with-majority` needs the veto there.

That was wrong. `recover --lost` and `--resume-after` also go on without a peer. A second independent test put the originals back as `status` advised, declared a dead node lost, and sold 6 of 6 seats twice. A stop is better than that, so every run that has a proven peer is shown again.

**Other options.** A mark on such positions, by which the original would take a milder verdict, is worse. The neighbours would drop their evidence, and the same old copies would pass if they were restored again. Proving no peer of an old disk while any of its ensembles has stopped would leave sound ensembles without a spare peer.

**The second fix that was undone (F260, F262).** 49252c03 gave the verdict for each ensemble. A run on an old disk told its neighbours where it had had a proven peer. They added those up, and kept the position that they had seen before. A disk that had that position was old only in those ensembles. It passed the cases of F170 and F200, three new scripts, and 8,000 seeds.

We had guessed that the earlier position always tells the original from its copy. But a neighbour that was down, or is new, has seen nothing later than the snapshot. A third independent test restored the same copies again while the only witness was away, and sold every seat twice. Until then any position of the copy's run had carried the whole verdict. It also found that originals were condemned where they themselves had served, since all runs shared one set.

A further try would have to pass on the evidence by which a run was condemned, and keep a set for each branch of a disk's history. We could not show that to be safe, and a stop is better than a double sale.

**Tests.** `sim.TestKnownF170OriginalsCountAsOldOnceTheirCopiesHaveServed` shows the stop. `sim.TestCopiesThatHaveServedElsewhereAreStillOldIfTheyAreRestoredAgain` fails with 49252c03. `sim.TestAnOriginalThatLacksWhatItsCopyHasServedCountsAsOld` shows F200, with the planted bug `veto-lost-with-the-copy`.
