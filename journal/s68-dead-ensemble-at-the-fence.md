# S68: a dead ensemble stalled sound slots at a gateway

An independent test froze two of an ensemble's three peers. Takes from a sound pool then needed up to 1.6 s if others' baskets wanted both. Reads of a sound key took a second if somebody wrote it behind a read of a dead slot and some large replies.

**The cause.** Commands waited for unsent writes until a sign said that those were stuck, and no sign covered these two cases.

**The fix.** [The wait is bounded](fence-that-refuses-nothing.md), whatever holds the write up. That page has the figures and the cost.

**Later.** [A later fence](fence-without-patience.md) refuses such a write instead of sending it after it has been passed.

**Tests.** `gateway.TestAWriteThatIsPassedNeverApplies` and `sim.TestGateways`.
