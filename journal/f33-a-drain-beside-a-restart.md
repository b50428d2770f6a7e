# F33: a drain beside a restart left one zone a lasting majority

**Who found it.** An independent test.

**How it showed.** One node of a zone was down for five seconds while another was drained. Eleven of 32 ensembles ended with three peers in another zone, until somebody ran a rebalance. `--peers-in` was broken in the same way.

**Cause.** The planner gave a leaving node's seat to any spare node if none fitted the zones, since a list in too few zones seemed better than a short one. But the list need not be short: the leaving node can keep the seat.

**Fix.** [Every target is trimmed](zone-bounds.md) to the zones' bounds, so the seat stays. The root plans again when the other node is back, and the drain then ends. The same holds for `remove` and `recover --lost`, and for a node that is overfull or shunned.

**Tests.** `sim.TestADrainWaitsForTheOnlyNodeThatFits` and `root.TestNoHistoryCrowdsAZone`. The planted bug is `targets-ignore-zones`.

**Cost.** A drain waits for as long as the only node that fits is down, and says so. Under `--peers-in`, a single lost node's peers likewise wait for a node of its zone, where they used to go to any.
