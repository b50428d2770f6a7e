# W11: a double-click bought an order that the fan had not seen

**How it showed.** One tab showed "Pay £40" while another changed the order. The first click of a double-click was rightly refused. The answer redrew the button within milliseconds, and the second click paid £570.

**The cause.** The server checks that a payment names what is on the screen. But the page took a click as consent to whatever was on the screen by the time that it arrived.

**The fix.** When the order gains seats that this tab did not just ask for, the Pay button stops working until the fan ticks a box that says so. Any further change clears the tick.
A delay was rejected, since an impatient fan clicks for longer than any delay. The button is also off while a request is unanswered, and the second half of a double-click does nothing anywhere on the page.

**The test.** `TestAChangedOrderIsBoughtOnlyWithNewConsent` in `examples/boxoffice` keeps clicking in Chromium, and buys the wrong order without the fix. `TestAPageThatIsOutOfDateBuysNothing` now ticks the box before its last click.

**The cost.** One more click, for a fan who shops in two tabs.
