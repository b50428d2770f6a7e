# L32: a frozen leader held up a follower, and a leaderless ensemble stops all backups (partly open)

**Found by** a review. A leader that froze during a cut left a gap of 4.7 s between a follower's cuts.

**Cause.** The coordinator waited out its whole patience, which for an order is over two seconds, although the others had replaced that leader after one lease.

**Fix.** It stops waiting for a node that led when the attempt began, as soon as its routes show that others lead all those ensembles. Its patience with a node that still leads now grows with the lease, which a distant one needs.
The call that reserves a node is still waited for, or the node could wake reserved for a cut that is over.

**Test.** `admin.TestACutStopsWaitingForAFrozenLeaderThatHasBeenReplaced`.

**Measured.** With five real nodes and the default lease, four freezes just before a cut gave longest gaps of 3.0 to 3.3 s, against 3.0 to 3.4 s in release 0.3.0. So that run shows no gain.
It did not bring back the 4.7 s either, which should need a freeze in the few milliseconds of an order.

**What remains.** Such gaps are still over two seconds. A leader that freezes after it has pinned its keys still costs that cut. And one ensemble without a leader stops all backups. Nobody can say what such an ensemble holds, since its majority may be serving beyond a cut,
and a backup without it would restore its sold seats as free.
`operate.TestKnownL32OneEnsembleWithoutALeaderStopsAllBackups` shows that part.

**A partial backup was considered, and not built.** It could name the slots that it lacks. But a basket whose home is among them may be confirmed while its keys in the other slots are still marked, and a restore would release those. So it would also be wrong in the slots that it claims to have, which is why backups are refused while requests wait for `tutti resolve`.
