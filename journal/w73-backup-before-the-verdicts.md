# W73: a backup from before the verdicts dropped confirmed baskets

**Found by** an independent test of the operator's tools.

**How it showed.** Between `recover --accept-data-loss` and `tutti resolve`, a backup said "Saved". After its restore nothing waited for a verdict, and up to 20 confirmed seats were sold again, in a slot that had lost nothing.

**Cause.** A restore applies a marked part only if its commit is in the backup. So a lost decision became an abort.

**Fix.** Once a cluster has given up data, each node looks for such parts when it is reserved for a cut. If one has any, the cut is refused, with the advice to run `tutti resolve`. The cut is tried again if a node had not heard of the loss, or has pinned an ensemble that it had not searched.

| Other options | |
|---|---|
| Search after the cut | A verdict in between would hide parts that the cut still has. |
| Ask as `tutti resolve` does | Every later cut would need the root, and another wait for each frozen node. |
| Carry the parts into the restored cluster | It keeps backups possible, but changes their format. |

**Tests.** `e2e.TestRequestsThatLostTheirDecisionsWaitForTheOperator` and `admin.TestACutIsTriedAgainUnlessItsKeysWereSearchedSinceTheLoss`.

**Cost.** There is no backup until the verdicts are given, and one that follows exits. After a loss, each cut lists a node's unsettled requests under its lock, which we have not timed. Nodes of 0.3.0 neither search nor check, which took [a second fix](w30-lost-decisions.md#beside-nodes-of-030).
