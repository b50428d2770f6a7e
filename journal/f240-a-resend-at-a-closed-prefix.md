# F240: A resend at a closed prefix

**Found by** an independent test of [late parts](the-pool-decides.md), before they had landed.

**How it showed.** A gateway hung between an order's decision and its apply, and an import closed the show. Of 94 resends of orders that had applied, 88 got `PREFIXCLOSED`, which says that nothing was done.

**Cause.** A closed prefix lets a resend have its saved reply. The two places that say so did not know a reply that is still under a mark.

**Fix.** A resend or a cancel that meets such a mark waits for it, whatever is closed.

**Test.** `sim.TestAClosedPrefixKeepsNoResendFromAMarkedReply`, and the planted bugs `away-resend-meets-a-closure` and `away-reply-is-closed`.

**Cost.** None.
