# W82: a request outlived the command that had sent it

**Who found it.** An independent test of the operator's tools.

**How it showed.** A machine froze as `recover --lost n4` reached it. Then n4 came back, and the command's next try was refused. The machine woke while n4 was rebooting, and declared it lost. Any command that had timed out could likewise take effect later, [until the next one](w63-late-commands.md).

**Cause.** The fence against late copies is a commit of the root. `recover --lost` must work without a root, and a command that times out commits nothing.

**Fix.** Before it sends a change, the client reads that node's clock, and says when by that clock, and in which run of the node, the request lapses. That is a tenth before the client gives up. A node that passes a request on does the same, with the time that is left. The node that acts checks last, and the root's leader does so within its decision. This covers all the root's commands, changes of users, `recover` and verdicts. If a try of `recover` has gone unanswered, a later refusal is reported only once that try has lapsed.

| Other options | |
|---|---|
| A date, by the time of day | Clocks may be wrong, and a few survivors may not know the time. |
| A duration, counted from arrival | The request arrives when the machine wakes. |
| Rely on the sender's hang-up | A frozen machine may never get it. |

**Tests.** `operate.TestACommandThatHasTimedOutIsNotCarriedOut` and `admin.TestARequestLapsesAtEveryNodeThatItIsPassedTo`.

**Cost.** One more round trip to the node, and one to the root's leader. Such a refusal can take 12 s longer. Nodes of 0.3.0 ignore the deadline.

**What no design can close.** A node may act in time, and freeze before it has told anybody. To all others that looks just like a node that froze before the request came. So, as with any write that times out, the change shows only when that node or the root is back, and a refusal of `recover` says so. A command that is killed leaves its request up to 11 s.

**A hop that it missed.** An independent test froze a home's leader as `tutti resolve` reached it. The command failed with "nothing has changed", and the verdict was stored when the machine woke. Each hop had its own copy of the steps, and this one lacked them. All now go through `passOn` (`admin.TestAVerdictLapsesOnItsWayToTheHome`).
