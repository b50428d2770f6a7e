# L9: versions could repeat as the clock passed a generation that had leapt

**Who found it.** [The fix that added leaps](s21-backup-from-the-future.md) admitted it, and a review listed it. It has been shown only by arithmetic, since it takes 18 hours or more.

**Cause.** A generation that leaps begins in the future, and its versions go on from there. When the clock passed it, the next loss took the present second, which might be among those versions.

**Fix.** A generation that has leapt is now a multiple of 64, and one from the clock never is. A loss within a leap's length after such a one leaps again. Always leaping after a recent generation would be simpler, but would send clusters with right clocks into the future too. Two restores of one backup are now 64 generations apart for each second between them, where they were one.

**Test.** `root.TestNoVersionRepeatsAsTheClockPassesAGenerationThatLeapt`.

**Cost.** One restore in 64 waits a second more. A leap is up to 49 days long, so there is room for about 600.

**What remains.** A restore knows nothing of other clusters that came from the same backup, nor how far its own source got afterwards. With clocks that are or were wrong, nothing orders them, and their versions can still meet. Leaps that 0.3.0 made are not recognised.

## Why no rule closes the rest

A restore has only the backup and its clocks, and must choose a first version. Say that it chooses V. Now take a history with the same backup and the same readings, in which another cluster has already used V: an earlier restore whose wrong clocks gave those same readings, or the source, after a loss of data at which its wrong clocks showed V. That cluster is out of reach, so the restore gets the same inputs, and chooses V again. A random choice only makes this less likely, and uses up the 32 bits of a generation, since versions must also grow.

`TestKnownL9` shows a narrower case, in which only the source's clocks were wrong, and two restores are 65,536 s apart. A leap that grew by one for every second since some fixed date would order those. But each would then skip all the time since that date, so the room for about 600 leaps would be under 30 within three years. We have not built that.
