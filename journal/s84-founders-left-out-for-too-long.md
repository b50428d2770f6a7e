# S84: `init` failed because a busy founder was left out for too long

**Who found it.** An audit on a busy machine.

**How it showed.** The founding took more than its half minute, so sound founders were blamed and left out. `init` then failed, since the ensembles were short of peers.

**The cause.** Such a founder got no peers for 384 leases, or 134 s, and `init` waits for only 120 s. That time is meant to keep it from returning to a founding list while the next faulty one is being named.

**The fix.** It now ends as soon as no ensemble is being founded. The node then gets its peers by ordinary moves, in which it is a learner and holds nothing up. If it is really faulty, those are called off as usual.
A longer wait in `init` would have left the ensembles short for those two minutes.

**The test.** `sim.TestAFounderThatWasLeftOutGetsItsPeersOnceAllAreFounded` catches the planted bug `founder-shunned-after-the-founding`. The audit has not been repeated.

**What remains.** A busy founder can still be blamed, and a founding that itself takes two minutes still fails `init`.
