# T3: a write that had only been refused was called unknown

**How it showed.** `e2e.TestRefusalsWithoutAMajority` failed about once in 80 runs on two cores (an earlier measurement).

**The cause.** The Go client does not schedule a refused write for its last 200 ms, since the next refusal might come too late. But a retry that was scheduled in time could wait in a connection's queue behind
another reply, and was then sent however little time was left.

**The fix.** The same rule, `Call.futile`, is now also asked at the moment of sending. Such a write still goes at once to a new leader. If a node takes over 200 ms to refuse a write, "unknown" remains the true answer.

**The test.** `client.TestARefusedWriteIsNotSentFromAQueueAtTheLastMoment` fails without the fix.

**The cost.** None.
