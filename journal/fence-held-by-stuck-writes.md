# Writes that could not be sent held up healthy slots

The fix that is described here has been replaced by [a fence that refuses nothing](fence-that-refuses-nothing.md).

An independent test of [the fence](admission.md) found two regressions. Ten baskets a second that wanted a dead ensemble made every command in a healthy pool's slot take a second. So did one caller that pipelined scripts and took no replies.

**The cause.** Each such write stayed in the fence for a second before another command could pass it, and the next had come by then.

**The fix.** A write is passed, and so refused, within milliseconds if it is known to be stuck: its basket has been told that a slot is down, or its caller has no room for a reply and has taken none for 20 ms. The test's medians fell from 1,002 ms to 2.0 and 1.4 ms, in one run each. The cost is that such a write no longer waits out its trouble if somebody else wants its keys.

**Tests.** `admission.TestOnlyAWriteThatIsStuckIsPassedBeforeItsPatienceIsUp` covers the rule. No test times the gateway's two signs.
