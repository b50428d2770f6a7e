# L37: a node could outgrow its memory limit

**Who found it.** A review of what the journal admits.

**How it showed.** After many deletes, keys took up to 1.48 times what they counted as.

**Cause.** A page counts as 1.4 times its records, but kept its memory until that was twice their size.

**Fix.** It now shrinks at 1.625 times. New memory is up to 1.5 times, so a lower figure could copy a page at every change. The first try applied this to small pages too, and one of 200 keys then moved five times under plain overwrites, where two are allowed.

**Test.** `kv.TestAfterDeletesKeysTakeLittleMoreMemoryThanIsCounted` allows a quarter more.

**Cost.** A table that is being emptied copies its records about twice as often, by calculation.

**What remains.** A backup still keeps up to two old copies of what a node leads, and a distant leader can still overfill a follower between heartbeats. Neither was attempted.
