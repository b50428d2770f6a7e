# F170: original disks that were put back counted as old

**Who found it.** An independent test of the fix of [F26](f26-old-disks-elect.md).

**How it showed.** Three of six nodes were started from snapshots by mistake. The operator put the originals back, as `status` said. They were called old in turn, and their ensembles stayed stopped with every write.

**Cause.** A run was shown to the neighbours once any one peer was proven. With six nodes, some ensemble has only two of the copies, and proves them at once. The neighbours then held that run against the originals. Our tests had five nodes.

**Fix.** A disk that is known to be old shows no run until it has caught up, so its neighbours keep their evidence of the original. The original then passes, and any earlier copy does not.

The original does lack what its copy saved in the ensembles that served. Those had a majority of good disks, so no election needs the veto there, except with `--resume-with-majority`. With that setting the run is still shown, and the originals count as old, as the manual says.

A mark on such positions, by which the original would take a milder verdict, was worse. The neighbours would drop their evidence, and the same old copies would pass if they were restored again.

**Tests.** `sim.TestGoodDisksThatArePutBackResumeThoughTheirCopiesHaveServedElsewhere` and `sim.TestAMajorityDoesNotTrustAnOriginalThatLacksWhatItsCopyHasServed`.

**Cost.** Nobody notices a snapshot of memory that is both taken and restored while its disk counts as old.
