# R65: a recovery said that it finalized the upgrade, and did not

**Who found it.** An independent test of recovery.

**How it showed.** Only the root was lost, in a cluster that could still go back to 0.3.0. After `recover --accept-data-loss`, a node started on 0.3.0 and led, though that release knows nothing of [eras](eras.md). No loss of data was shown.

**The cause.** The root finalized only in a commit that gave some ensemble up.

**The fix.** The census that ends a refounding now always does. `root.TestANewRootFinalizesTheUpgradeThoughNoKeysWereLost` fails without it.

**The cost.** That recovery now waits until every running node has reported the new release.
