# W11: a double-click bought an order that the fan had not seen

**How it showed.** One tab showed "Pay £40" while another changed the order. The first click of a double-click was rightly refused. The answer redrew the button within milliseconds, and the second click paid £570.

**The cause.** The server checks that a payment names what is on the screen. But the page took a click as consent to whatever was on the screen by the time that it arrived.

**The fix.** When the order on the screen changes, the Pay button stops working until the fan ticks a box that says so. Any further change clears the tick.
A delay was rejected, since an impatient fan clicks for longer than any delay. The button is also off while a request is unanswered, and the second half of a double-click does nothing anywhere on the page.

The first version spared the tick for seats that the same tab had just asked for. An independent review then bought £515 with clicks on "Pay £40", while that answer was slow. It also showed that impatient clicks held
more seats, or released another tab's, so those buttons are now off at such times too. A second review found the same when a new order took the place of one that had just been paid for.

**The test.** `TestAChangedOrderIsBoughtOnlyWithNewConsent` in `examples/boxoffice` keeps clicking in Chromium, and buys the wrong order without the fix. `TestAPageThatIsOutOfDateBuysNothing` and `TestAFanBuysSeatsInABrowser` now tick the box before they pay.

**The cost.** One more click, for a fan whose order has several holds.
