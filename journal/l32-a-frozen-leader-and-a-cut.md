# L32: a frozen leader held up a follower, and a leaderless ensemble stops all backups (partly open)

**Found by** a review. A leader that froze during a cut left a gap of 4.7 s between a follower's cuts.

**Cause.** The coordinator waited out its whole patience, which for an order is over two seconds, although the others had replaced that leader after one lease.

**Fix.** It stops waiting for a node that led when the attempt began, as soon as its routes show that others lead all those ensembles. Its patience with a node that still leads now grows with the lease, which a distant one needs.
The call that reserves a node is still waited for, or the node could wake reserved for a cut that is over.

**Test.** `admin.TestACutStopsWaitingForAFrozenLeaderThatHasBeenReplaced`. The gap has not been measured again on real processes.

**What remains.** A leader that freezes after it has pinned its keys still costs that cut. And one ensemble without a leader stops all backups. Nobody can say what such an ensemble holds, since its majority may be serving beyond a cut,
and a backup without it would restore its sold seats as free.
