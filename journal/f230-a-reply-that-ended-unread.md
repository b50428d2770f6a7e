# F230: A reply that ended unread

**Found by** an independent test of [late parts](the-pool-decides.md), before they had landed.

**How it showed.** An order had `KEEP 400`, and its gateway was killed between the decision and the apply. A resend after 100 ms applied a second time, or was told "too few", in 13 tries of 16.

**Cause.** The reply's timer began when its key was marked. The resend waited for that mark, and the cluster's apply found that the reply had ended. So it could never be read.

**Fix.** The draft holds its `KEEP`, and whichever write saves the reply starts the timer afresh.

**Test.** `sim.TestAResendThatWaitsForAMarkedReplyGetsItHoweverShortItsKeep`, and the planted bug `away-reply-ends-under-its-mark`.

**Cost.** Such a reply is kept for as much longer as its apply has taken.
