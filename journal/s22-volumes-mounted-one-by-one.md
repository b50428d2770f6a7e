# S22: the runbook for missing volumes took ensembles down

**How it showed.** An independent tester started four nodes of twelve without their volumes, and followed [the runbook](../docs/operations.md#when-a-node-has-started-without-its-volume) on one node after another.
In three trials of three, 4 to 13 of 256 ensembles went down, and the page had nothing left but `--accept-data-loss`. No write was lost.

**Cause.** As soon as the first real disk was back, its ensembles served, and the root moved their lost peers onto the nodes that were still on empty directories. Mounting a volume over such a directory takes those peers away.

**Fix.** The runbook and `status` now say to stop all such nodes first. Until then the root can have replaced only a minority of any list, so giving those directories up is safe. The tester's control does just that, and ends well.
Both also say that the data may be in the directory beneath the mount point, which mends the cluster if the nodes were taken one by one after all. A node cannot refuse to be stopped or mounted over, so the advice is what had to change.

**Test.** `fleet.TestNodesLostByMistakeComeBackByFollowingStatus` mounts them together, and fails if `status` does not say to.

**Cost.** None.
