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

An independent review then had 32 clients make holds of one byte at once. A hold of 25 bytes is promised 360, so 168,000 were accepted between heartbeats where 120,000 fit, and their confirms wedged the cluster.
A leader now also paces growth by its own node's room, which it knows at once (`Peer.paceGrowth`; `sim.TestABurstOfHoldsIsNotPromisedMoreRoomThanThereIs`). That case then accepted 136,000, and confirmed and deleted them all.
That did not help where most of an ensemble's nodes had much less room than its leader's. So a node with under 1 GiB to go says how much in its heartbeats. A leader takes off what its own node has grown since, and paces by what a quorum has left
(`sim.TestABurstDoesNotOverfillFollowersWithLessRoomThanTheirLeader`, with the planted bugs `growth-paced-by-the-leader-alone` and `followers-room-goes-stale`). A review then showed that several leaders each handed out all of that room, so the growth is taken off once for each of the follower's neighbours
(`sim.TestSeveralLeadersDoNotOverfillTheFollowersThatTheyShare`; `followers-room-unshared`). Such a heartbeat is about 6 bytes longer. A write is also charged 64 bytes for each key instead of 16, so that one large value cannot pay for many small keys that need more.

**The cost.** Near the limit, a burst of growth gets some `TRYAGAIN`. A node holds fewer holds: each counts 384 bytes more in memory and 256 on disk, until it is confirmed or ends. A limit of 384 MiB takes 780,000 holds of 60 bytes.
Short values count as 64 bytes, and compression no longer lets a disk hold more. `tutti_key_bytes` and `du` show the reserved room.

**Older data.** Timers are now rounded up to 4 µs instead of 2, which frees the bit. About half of the timers that 47501fc wrote, on disk or in a backup, have it set by chance. They are read rightly all the same, so those formats keep their versions:

- Such a timer ends 2 µs sooner, on a clock that is promised only to 250 ms. A key that had ended stays ended. The keys of one hold have one timer, so they still end together.
- The bit says that no room was reserved for the key's confirm, and that is true of everything that 47501fc wrote. It has no effect unless the cluster is full. Then a longer confirm of that key gets `OOM`, and the key stays as it was.
- 47501fc would read a new timer with the bit as 2 µs later. Peers cannot disagree about it, because the two builds have different versions of the peer protocol.

Since holds now count for more, an upgrade during a sale can make a cluster full: in the review, one at 30% of its limit came back at 122%, and refused 53 of 100 longer confirms. So the upgrade belongs between sales.
A mark that old data never has would need new formats for disks and backups, and would only let
confirms through for which no room was ever reserved.

**A timer that is set on a full cluster had the same fault.** Nothing is reserved for it, so a confirm that lengthens the value beyond 64 bytes gets `OOM`, although a full cluster is promised to go on confirming.
It takes a key that was there without a timer, since a new one is refused, and a hold that is extended keeps its room.
To let that confirm through would bring the bug back. To refuse the timer would take away a way to delete. To reserve the room for every key would count 256 bytes more on disk for each seat that is sold.

**Such confirms now use the margin.** A hold for which nothing is reserved may be confirmed with a value of up to 320 bytes, which is what the shortest hold can get. It uses the room between full and overfull, and only half of that (`ensemble/margin.go`).
The bound is on the length and not on the gain, so timers still cannot grow one value without end. The tests are `sim.TestAHoldThatWasMadeOnAFullClusterCanBeConfirmedWithALongerValue` and `sim.TestAHoldFromBeforeTheUpgradeCanGrowOnAFullCluster`.
The second had been expected to fail, and did so for the wrong reason: its hold had no version, and was never stored.

**What remains.** Such a confirm is refused if it lengthens the value beyond 320 bytes, or once that half of the margin is gone. No finite room can always accept a timer and always let its confirm add 256 bytes, since the two can alternate.
Only refusing the timer would close it. `sim.TestKnownS6ALongValueThatGotItsTimerOnAFullClusterCannotGrow` shows it.
