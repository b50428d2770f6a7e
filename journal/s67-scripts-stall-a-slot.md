# S67: one client's scripts stopped a sale in their slot

An independent test had 50 connections pipeline scripts on keys of their own. Another client's holds in that slot took 1.3 s each, where 0.3.0 took 4 ms.

**The cause.** Every command waited for all scripts of its slot, sent or not, and so lost the fair turn that the gateway and the node would have given it.

**The fix.** [A script holds up other keys](fence-that-refuses-nothing.md) only if it has been sent as an ordinary command, or has been sent and its caller has hung up. Those holds take 11 ms. The cost is that a key which a long script writes without naming it is protected only by a hang-up.

**Tests.** `gateway.TestACostlyScriptHoldsUpOnlyItsOwnKeysUntilItsCallerHangsUp`.

## Reads of the scripts' own key

A later independent test found that those took up to 6 s. A node serves a costly run for 50 ms and turns down the rest, which stayed listed as launched until the whole pipeline was over. The gateway now recalls that rest. A read waits for the runs that are under way, and beyond those only for the first 32 writes of each connection. `gateway.TestAReadDoesNotWaitForTheRestOfACostlyRunToBeSentAgain` shows it.

| 50 connections with 100 scripts each | Longest read |
|---|---|
| 0.3.0, which waits for none | 0.03 s |
| Before, in two runs | 3.6 and 6.2 s |
| Recall only while a line waits for a place, in one run | 3.4 s |
| Recall whenever a costly run was served in part, in one run | 1.7 s, with a median of 0.5 s |

So the stall is shorter, but not gone. The guarantees require the wait for the runs under way. The first 32 are passed only if the fence looks while they are recalled. A caller that gives up without hanging up can now have the rest of such a run passed, like any unsent write.

## The last second

[The next fence](fence-without-patience.md) waits for no unsent write by which a connection loads a key. The longest read still took 1.0 s, with a median of 0.7 s.

**A wrong guess.** I took the runs to be too long, and sized each by what its caller's last commands had cost. The medians stayed at 0.67 and 0.73 s, so that was dropped. A trace then showed that a node served only two to four scripts of a run anyway.

**The cause.** A run that spends its 50 ms behind other scripts of its slot reports a cost of about 2 ms. So all 50 got places at once. Most ended within 0.1 s, but the unluckiest took up to 0.8 s, and a read waits for them all.

**The fix.** After a node has cut a caller's run short, its next takes as many places as any run may. Then about five are under way at a node.

| 50 connections with 100 scripts each, in two runs | Before | After |
|---|---|---|
| Median read of their key | 0.67 to 0.73 s | 0.04 s |
| Longest read | 1.0 s | 0.13 s |

**The cost.** Those pipelines took 5.8 and 6.6 s, against 5.5 and 4.6 s before, and 5.6 and 6.3 s with 0.3.0. Two hundred pipelines of trivial scripts on one key fell by a fifth. `gateway.TestAReadDoesNotWaitForTheRestOfACostlyRunToBeSentAgain` fails without the fix.
