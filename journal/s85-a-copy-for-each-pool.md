# S85: one basket with many takes stalled a node's subscribers

**Who found it.** An independent test of subscribers. Release 0.3.0 did not have it.

**How it showed.** A basket took from 1,000 watched pools, with keys of 1,000 bytes. A `CAS.WAIT` in another ensemble on that node then heard of an expiry 3.2 s late, where 100 ms are promised.

**The cause.** A backlog replaces a pool's entry, so that it comes [with its claim](w93-claim-before-its-pools-version.md). For each pool, it decoded and copied the whole write. One goroutine does that for all of a node's subscribers. Two searches of a list of keys were quadratic too.

**The fix.** A `revision` gathers the replacements, and makes them in one pass. The searches use a set and a stamp. The wait is now 0.04 s late, against 0.02 s in 0.3.0. Keeping each held write decoded would also have worked, but takes more memory for every write that waits.

A leader still looks at every pool with marked claims on each write, since such a pool can end without one. That grows only with the number of those pools, and lasts only while they are marked.

**The test.** `watch.TestAWriteIsNotCopiedForEachOfItsPools` counts memory, so a busy machine cannot upset it. Without the fix, 300 takes cost as much as 2,759 copies of their write. It allows 30.
