# F270 and F271: A draft that ended, and a long chain

**Found by** an independent test of the fixes of [F230](f230-a-reply-that-ended-unread.md) and [F231](f231-more-tickets-than-places.md), which had caused both.

**How they showed.** A subscriber of a request's key was told that its reply had ended while it lived, if the apply came after the `KEEP` (F270). With syncs of 120 ms at a scarce pool, a seat map was stale for 5 to 7 s, and its watch was cut off (F271).

**Causes.** A draft's timer ran out under its mark, and the apply then brought the key back. And a chain was bounded only in the lives of parts, five of which can outlast the 2 s for which a message may be held back.

**Fixes.** A draft's timer is a day longer than its `KEEP`, and one that ends all the same stays ended. A restore gives a draft its `KEEP`. New parts need positions once any message has waited for 300 ms.

The same test saw every order prepare twice where request keys were watched, which halved the sale. A coordinator whose late requests mostly begin again now tries only one in nine. That was not timed. In the reproducer of F271, the seat map was at most 1.6 s old, and no watch was cut off.

**Tests.** `sim.TestASubscriberKeepsAReplyWhoseApplyComesAfterItsKeep`, `TestAMessageThatHasWaitedForLongIsJoinedByNoFurtherLatePart`, and the planted bugs `away-reply-ends-under-its-mark` and `late-chains-ignore-time`.

**Cost.** Where an order's marks last for over 300 ms and its seats are watched and busy, it prepares every part. A sell-out is then as slow as without late parts.
