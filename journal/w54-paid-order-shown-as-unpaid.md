# W54: the box office showed a paid order as unpaid

**Found by** an independent test in Chromium. Six fans of six who pressed Pay during an outage, and reloaded, saw a running timer and a Pay button for seats that they had bought.

**The cause.** The server finishes a payment after its page has gone. The new page read the account once, before that write, and not again until its timer ended. A second tab was out of date for the same reason.

**The fix.** The page keeps an unanswered payment in `localStorage`. The next page sends it again before it shows any order, and says that the outcome is not known. While an order is shown, the page also reads the account every 2 s,
which is the cost. Reading it only when the map changes would be cheaper, but standing room is not on the map.

**Tests.** `TestAPaymentIsFollowedUpAfterAReload` and `TestThePageFollowsWhatAnotherTabDoesWithItsOrder`, in Chromium. Two older tests need a page that is out of date, and now make those reads fail.

## A web server with a fast clock

The same test suspected that such a server ends holds early, and it did: it compared its own clock with an end that another had written. An order now has the time that Tutti gives its oldest hold, for two more reads in each step.
Tutti's `TIME` would have been one read, but would stop all sales whenever the cluster does not know the time. The test is `TestAServerWithAFastClockEndsNoHoldEarly`.
