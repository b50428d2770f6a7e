# W50: `ok-to-stop` said yes on old metadata

**Found by** an independent test of the operator's tools.

**How it showed.** The disk of the first node in the address hung, and a rebalance then filled six new nodes. That node allowed two of them to stop, and over a quarter of the keys became unwritable.
With `--wait` the command went round the nodes until it found the one that said yes.

**Cause.** The verdict skipped every ensemble whose locally known view lacked the nodes, before it compared that view with the leader's.

**Fix.** The verdict, the nodes of a `--zone` included, needs [current evidence](current-evidence.md). So do `status --healthy` and what `status` says that the cluster survives. A dry run first catches up with the root.

**Test.** `admin.TestNoLeaveIsGivenOnMetadataThatMayBeOld`.

**Cost.** `rebalance --dry-run` now needs the root.
