# T12: a test took a node that had been recorded for one that was running

**How it showed.** `operate.TestGrowAndShrink` failed once in a full run of the tests. Just after a node had been added, `status` listed it as not answering, and so did not suggest a rebalance.

**Cause.** The root records a node, and the node then saves its first metadata and starts. Its log shows that it was between the two, so `status` was right. The test had waited only for the record.

**Fix.** The test was wrong. It now waits until the node answers, and so do the two other tests of that package that add one (`cluster.grow`). Their checks are unchanged, and an independent review found them as strict.

**Cost.** None.
