# W97: a node founded a cluster after `init` had failed

**Who found it.** A review of [the deadlines of other commands](w82-requests-that-lapse.md).

**How it showed.** A real node was paused as `tutti init` reached it through a proxy, which then dropped the operator's connection and kept the node's. The command failed. The node woke, and founded the cluster. A restore begins with the same request.

**Cause.** A deadline is a time on the node's clock, and a node had none until it was in a cluster. Its minute for the founding began when it woke.

**Fix.** Every process now has a clock for this, which the command reads first. The node checks the deadline when the request arrives, and again between claiming the founders and committing. Claims that are left over are freed as after any abandoned `init`.
If the call ends without an answer, the command fails only once the request has lapsed, or the node's port refuses connections. It then says that the cluster may exist.

| Other options | |
|---|---|
| The 11 s of other commands | `--expect` waits for up to a minute, and starved founders need longer too. |
| End the call at the deadline | A node that has committed tells every founder before it answers, so a success could be reported as a failure. |
| Serve the new clock at the old path | A reading from before the founding would be mistaken for one of the member's clock, and a node in no cluster would stop saying why. |

**Tests.** `operate.TestAnInitThatHasTimedOutFoundsNoCluster`, `admin.TestAnUnansweredInitFailsOnlyOnceItHasLapsed` and `server.TestAnInitThatLapsesWhileItClaimsFoundersIsAbandoned`. The real node now stays empty.

**Cost.** One more round trip. An `init` whose connection breaks takes up to 70 s to fail.

**Limits.** These are as for other commands. Nodes of 0.3.0 have no deadline, and a node may pass its last check just before it freezes. If the command is killed, or a firewall begins to reject it, and the node sees no hang-up, the request still has the rest of its 63 s.
