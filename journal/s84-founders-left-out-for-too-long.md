# S84: `init` failed because a busy founder was left out for too long

**Who found it.** An audit on a busy machine.

**How it showed.** The founding took more than its half minute, so sound founders were blamed and left out. `init` then failed, since the ensembles were short of peers.

**The cause.** Such a founder got no peers for 384 leases, or 134 s, and `init` waits for only 120 s. That time is meant to keep it from returning to a founding list while the next faulty one is being named.

**The fix.** It now ends as soon as no ensemble is being founded. The node then gets its peers by ordinary moves, in which it is a learner and holds nothing up. If it is really faulty, those are called off as usual.
A longer wait in `init` would have left the ensembles short for those two minutes.

**The test.** `sim.TestAFounderThatWasLeftOutGetsItsPeersOnceAllAreFounded` catches the planted bug `founder-shunned-after-the-founding`. The audit has not been repeated.

## A founding that takes over two minutes

`init` still gave up after two minutes, even while ensembles were coming up. Those minutes now count from the last time that more ensembles than ever had a leader, or all their peers.
`operate.TestInitWaitsForAFoundingThatIsGettingOn` fails without that. The cost is that `init` reports a faulty founder later, by as long as the other ensembles took.

That helps less than we had hoped. Five real nodes founded 4,096 ensembles on a share of one core. At a niceness of 13 they took 34 s. At 15 and above they answered no request for their status within two minutes, and `init` failed as before.
It did help eight real nodes, of which six were paused for 113 s or more. Of their 64 ensembles, 24 were serving at 121 s and all at 129 s. The old `init` failed and the new one succeeded, in one run each.

**What remains.** A busy founder can still be blamed, and a founding that shows no progress for two minutes still fails `init`. It looks just like one that waits for a founder which never returns, and to wait for ever would hang every script that meets one of those.
`operate.TestKnownS84InitGivesUpAFoundingThatStandsStillAndThenEnds` shows it.
