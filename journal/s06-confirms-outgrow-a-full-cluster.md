# S6: writes that a full cluster accepts could wedge it

**How it showed.** In earlier measurements, holds of 100 bytes filled five disks of 64 MiB, and confirming them with 300 bytes filled those to the last byte, for good.
So did overwriting zeroes with random bytes. Under a memory limit, the confirms got most nodes killed. And `EXPIRE` and `SET` in turn grew one value without end.

**The cause.** A full cluster lets a confirm add 256 bytes, any value grow to 64, and any value be overwritten. None of that had been counted when the keys were accepted, and the disk was judged by compressed bytes.

**The fix.** A key is counted from the start with all that it may gain (`kv/allowance.go`), and before compression.

- The memory limit applies to that figure. The store is told it (`Store.Expect`), refuses growth by what will then be free, and holds the difference as ballast.
- Giving a key a timer would now be growth, but it is also a way to delete. So a full cluster sets the timer and reserves nothing. A bit of the expiry says so, and that key's confirm may not lengthen it.
- Compactions were paced by compressed bytes, though their steps are measured before compression. They now go by what is expected, and keep room for the checkpoints made while they run.

**The tests.** `sim.TestWhatAFullClusterAllowsStaysWithinTheMemoryLimit` took 3.6 times the limit without the fix. `sim.TestTimersCannotGrowAKeyOfAFullClusterWithoutEnd` and
`fulldisk.TestWritesThatAreNoGrowthFitAFullDisk` fail without it too. See also `store.TestWhatIsExpectedCountsAgainstTheRoomToGrow`.

**What failed.** The first form lacked the third point. It passed the cases that had shown the bug, but eight writers at once still filled one disk of five in the new test:
overwrites that compress less leave no garbage, and the checkpoints outran the compaction. `store.TestOverwritesThatCompressLessLeaveRoomToCompact` then hung 6 times of 12, and with the third point never.
We did not turn compression off, because names with a common prefix would still shrink. Refusing confirms would have broken the promise.

**The cost.** A node holds fewer holds: each counts 384 bytes more in memory and 256 on disk, until it is confirmed or ends. A limit of 384 MiB takes 780,000 holds of 60 bytes.
Short values count as 64 bytes, and compression no longer lets a disk hold more. `tutti_key_bytes` and `du` show the reserved room.

Timers are rounded up to 4 µs instead of 2. The layout is unchanged, and older data opens. But it had nothing reserved, and about half of its timers have the new bit by chance: while the cluster is full, a longer confirm of those gets `OOM`.
