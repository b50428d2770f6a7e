# T3: a write that had only been refused was called unknown

**How it showed.** `e2e.TestRefusalsWithoutAMajority` failed about once in 80 runs on two cores (an earlier measurement).

**The cause.** The Go client does not schedule a refused write for its last 200 ms, since the next refusal might come too late. But a retry that was scheduled in time could wait in a connection's queue behind
another reply, and was then sent however little time was left.

**The fix.** The same rule, `Call.futile`, is now also asked at the moment of sending. Such a write still goes at once to a new leader. If a node takes over 200 ms to refuse a write, "unknown" remains the true answer.

**The test.** `client.TestARefusedWriteIsNotSentFromAQueueAtTheLastMoment` fails without the fix.

**The cost.** None.

**A second route.** An audit later saw 5 of 969 such writes end as unknown. We first blamed starved nodes, but its record shows that they answered within 26 ms throughout. The rule took any change of route for a new leader,
and survivors that each name themselves send the client to and fro. We could not make real processes do that again in the midst of an outage, but at the end of one, some forty writes went that way.
Now only a later epoch counts. In `client.TestARefusedWriteIsNotSentToAnotherSurvivorAtTheLastMoment`, 25 writes of 50 were unknown before, and none is now.
A write that a cut-off node has refused can now end as not applied, where the real leader would have taken it in its last 200 ms.
