# W67: two writes that the fence did not see

Both were noted when [the fence](admission.md) was written.

**A pool ends with its last claim,** and no word of `DEL claim` says so. The fence made a slot's commands wait for its writes only if it had seen a pool there, so `EXISTS pool` could pass the release. Now every command waits for the writes of its slot that may delete a key. `SET`, `INCR` and other common writes are known not to, so slots with pools wait for less than before. The cost is that a stream of deletes delays the reads of its slots by a commit.

**`FLUSHALL` was not in the fence.** Now all its steps are one write of everything, which looks for its caller's hang-up once, and then runs to its end. Every later command of the gateway waits for that. So the gateway first asks whether the cluster can be flushed at all, or any writer could hold up a gateway in production with a command that is going to be refused.

**Tests.** `gateway.TestAReadOfAPoolWaitsForTheReleaseOfItsLastClaim`, `gateway.TestACommandWaitsForAllOfAFlush` and `gateway.TestAFlushThatTheClusterRefusesStaysOutOfTheFence`.
