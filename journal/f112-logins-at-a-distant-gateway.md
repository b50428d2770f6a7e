# F112: one dead node kept named users out of a distant gateway

**Found by** an independent test.

**How it showed.** A gateway was 150 ms from a cluster with one dead node. A named user's `AUTH` got `NOTAPPLIED` twelve times of twelve, while a role's password worked.

**The cause.** For its first named user, a gateway hears all the nodes, or waits 0.7 s for the silent ones. With the round trips of connecting, that took longer than a login's 1.4 s. The question ended with the login, so each try began from nothing.

**The fix.** The question has a time of its own, 4.2 s, and its account is kept for the next try. That replaces the rule which did so only for a login that had spent its time in the queue. We did not stop at a majority's answer, since those nodes may all have missed a revocation.

**The test.** `gateway.TestAUserGetsInAtALaterTryIfTheClustersAnswerOutlastsEachLogin`.

**What it costs.** At that distance the first try still fails. While nodes are silent, three times as many questions can be open at once.
