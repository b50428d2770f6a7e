# T19: an emptied store kept ballast that it could never use

**How it showed.** `TestAFullDiskGoesOnAndEmptiesAgain` found an emptied store at 4,194,337 bytes, where it allows under 4 MiB. With 16 copies on five cores, it failed 9 runs of 200.

**The cause.** On that disk a segment has 128 KiB, so the limit is 32 segments. The echo takes 4, and the ballast needs 20. Two tolerances came on top of that:

- The log of an empty store may rest with up to 7 segments of garbage.
- The ballast was left alone until it was a quarter too large, which is 5 segments.

Both are for the same thing: the log grows and is freed in turn, and should not make new files each time. But they added up, to as many as 36 segments. The snapshot rests in proportion to how long its last commit took, so timing decided where the two ended.

**The options.**

- Have an empty store's snapshot go round until the log has no garbage. Its ends still take up to 3 segments, which makes 32.
- Keep no surplus at all. A busy store would then remove and make files in every round.
- Keep a surplus only as far as the log can still grow into it before the snapshot is behind. We chose this. The log and the surplus of an empty store now share 7 segments, which makes at most 31 whatever the timing.

The new rule never takes the ballast below the size that it should have, since another program might take that room.

**The cost.** We counted the segments made during 7,000 commits of 32 KB, with 1 to 2,000 keys on disks of 16 MiB to 1 GiB. None of the twelve counts rose, and all with 20 keys or more stayed at 0.

**The tests.** `TestAnEmptiedStoreGivesTheDiskBackWhereverItsLogRests` tries each length of the log with each surplus, and fails every time without the fix. `TestTheBallastKeepsALargeSegmentThatItCannotDoWithout` guards the lower bound. The first test is unchanged, and passed 400 runs under the same load.
