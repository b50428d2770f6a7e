# S20: a node could not start again under the limit on open files that it had run under

**How it showed.** A node ran under `ulimit -n 512` with 16 cores, stopped cleanly with about 190 checkpoints, and then failed every start with "too many open files".

**The cause.** A reader holds every checkpoint open at once, and the store let 200 pile up whatever its share of the files was, which here is 128. Those that had dropped out of
Pebble's cache were then opened once more for each range that was being read in parallel.

**The fix.** A compaction begins when the checkpoints number a quarter of the store's share, or 200 as before. Half of the share is for the cache. Unless all the tables fit
in that, a start reads only as many ranges at once as the other half allows, and at least one (`Store.readers`).

**The tests.** `store.TestCheckpointsAreCompactedBeforeTheyNeedTooManyFiles` had 201 tables open without the fix. `store.TestAStartOpensManyCheckpointsOnlyOnce` had over 500, and now has 190.
Its first form passed without the fix: ranges that begin at the same moment share what they open.

That test later failed once on two cores, with 257 tables open. The ranges were read one after another, but Pebble closes files in the background, so each range opened the checkpoints while many were still open from the last.
A start with one reader now reads all keys in one pass. `store.TestAStartDoesNotOpenCheckpointsAgainWhileTheyAreBeingClosed` makes closing slow, and fails without that. The first test's limit and timing are unchanged.

**The cost.** Under a limit of less than 3,200, compactions can come sooner. A store of more than 500 tables, which is some GiB, starts on fewer cores while it has many checkpoints: on two, at the worst.
