# L13: a write that was damaged on its way passed a follower's seals

**Found by** a review of the journal, which [admitted it](cheaper-writes.md) as the price of saving 1.15 µs on each write.

**How it showed.** In the simulator, one bit of a value flips between the leader's table and a follower's, outside any frame's checksum. The follower acknowledges the write. The leader dies, and the follower is elected with the damaged value.

**Cause.** A write carries the change that each record made to the leader's digest, and followers added those up without hashing anything. So a bad copy had the leader's mark and the leader's digest.

**Fix.** Before it applies a write, a follower hashes each record and the entry that it replaces, and compares the result with the leader's (`kv.Table.Agrees`). A write that does not agree counts as lost: the follower reports a gap, and is repaired from the leader's table.
The messages are unchanged, so this also works under a leader of 0.3.0.

| Option | Why not |
|---|---|
| Work out the digest on the follower, as 0.2.0 did | The next seal finds the damage, but the write has been acknowledged by then. A candidate with the highest mark fetches nothing, so it would seal the others with the bad copy. |
| Apply first, and stop the process if the digests differ | If the damage happened in the leader's buffer, all four followers stop at once. |
| A checksum for each write | It needs a new message, and says nothing of the follower's own table. |

**Tests.** `sim.TestAWriteThatIsDamagedOnItsWayIsNotApplied`, which catches the planted bug `damaged-write-applied`, and `kv.TestNoFlippedBitOfAWriteMakesAFollowerDiffer`.

**Cost.** Followers hash again, which gives the 1.15 µs back, and look each key up twice.

**What remains.** Memory that changes after a record is in its page is found when that key is next written, or at the next start. Until then a leader would serve it. No check closes that, since a bit can as well flip in the reply after the check. Only memory that corrects its errors does.
