# F122: the `--max-moves` of a finished rebalance slowed healing

**Who found it.** An independent test.

**How it showed.** Long after `rebalance --max-moves 1` had ended, a node died. Its 853 peers were replaced one at a time, in 37 to 60 s where 7 would do.

**Cause.** The throttle is in the cluster's record, and only the next rebalance changed it.

**Fix.** A move that replaces a dead peer is never held to it, even beside the rebalance. A later `drain`, `remove` or choice of zones clears it.

Clearing it at the rebalance's end would be plainer. But `rebalance --wait` takes a change of that record for another operator's order. We first had the root clear it when any other moves began. The simulator rejected that: it holds the root to every setting that a command has made.

**Test.** `root.TestAThrottleSlowsOnlyItsOwnRebalance`. One test of real nodes had used the leftover throttle to catch a replacement halfway. It now has more ensembles, and slow disks.

**Cost.** To slow a drain, give `rebalance --max-moves` once it has begun, and not before.

**What remains.** Moves that need no command and replace no dead peer still go by the last throttle. They are those back into a zone that has returned, and those that lengthen a short list.
