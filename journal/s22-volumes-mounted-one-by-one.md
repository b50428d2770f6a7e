# S22: the runbook for missing volumes took ensembles down

**How it showed.** An independent check started four nodes of twelve without their volumes, and followed [the runbook](../docs/operations.md#when-a-node-has-started-without-its-volume) on one node after another.
In three trials of three, 4 to 13 of 256 ensembles went down, and the page had nothing left but `--accept-data-loss`. No write was lost.

**Cause.** As soon as the first real disk was back, its ensembles served, and the root moved their lost peers onto the nodes that were still on empty directories. Mounting a volume over such a directory takes those peers away.

**Fix.** The runbook and `status` now say to stop all such nodes first. The check's control does just that, and ends well. A node cannot refuse to be stopped or mounted over, so the advice is what had to change.

The first version said to do so whenever the cluster was not healthy. A second check followed it after a rolling restart in which three nodes had each copied their data to a new directory, and took every ensemble down.
So the old disks are now brought back only if ensembles are unavailable without them. A rebalance may still have put a majority of some other list on the new directories. The runbook and `status` therefore say that the data may be beneath the mount points, and the runbook says to keep it.

A third check started three nodes without their volumes 1.5 s apart. The root moved onto the new directories, and other ensembles stayed on the old disks. With all three volumes mounted there was no root, so nothing moved, and the runbook went round in a circle.
It now gives the way out that the check found: go back to the directories beneath, and mount only as many volumes as it takes. `status` points to that page. This step was checked by hand, and has no test.

**Test.** `fleet.TestNodesLostByMistakeComeBackByFollowingStatus` mounts them together, and fails if `status` does not say to.

**Cost.** If some ensembles need the old disks and others the new directories, the nodes must be started on each in turn, and the others wait meanwhile.
