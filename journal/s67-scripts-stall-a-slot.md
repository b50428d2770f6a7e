# S67: one client's scripts stopped a sale in their slot

An independent test had 50 connections pipeline scripts on keys of their own. Another client's holds in that slot took 1.3 s each, where 0.3.0 took 4 ms.

**The cause.** Every command waited for all scripts of its slot, sent or not, and so lost the fair turn that the gateway and the node would have given it.

**The fix.** [A script holds up other keys](fence-that-refuses-nothing.md) only if it has been sent as an ordinary command, or has been sent and its caller has hung up. Those holds take 11 ms. The cost is that a key which a long script writes without naming it is protected only by a hang-up.

**Tests.** `gateway.TestACostlyScriptHoldsUpOnlyItsOwnKeysUntilItsCallerHangsUp`.
