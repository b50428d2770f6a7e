# R49 and R50: refunds, and three faults of the box office's page

An independent test that followed the documents as a newcomer found these.

**Refunds.** No page said how to make one, and whoever only freed the seat had its next sale refused by the database. `docs/orders.md` now gives the steps: the database first, and then the seats. They need no change to the tables. Deleting the order's row would be simpler, but a frozen consumer could then insert it again and take the seat back. The first statement locks that row, so two refunds at once lower the counter once. The example has no button for this, and a refunded order still counts towards its customer's limit. `TestTicketsThatAreRefundedAsTheManualSaysCanBeSoldAgain` runs the manual's own SQL, and repeats the refund after the next sale.

**The keyboard's focus** was dropped because the button for holding was disabled until its answer came. It is now only marked as disabled, and ignores clicks meanwhile, as Pay already did.

**Labels** for the status and the zoom lay over the map, and on a small phone covered its own labels. There they now have a row of their own, which costs the map 32 pixels. `TestThePageWorksOnSmallScreensAndByKeyboard` fails without either fix.

**A click on one's own seat** is still refused, and the refusal now says how to release it. Many seat maps release the seat instead. We decided against that: a fan who taps again because the first tap seemed slow would hand her seat to the crowd.
