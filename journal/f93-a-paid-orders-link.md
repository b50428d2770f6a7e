# F93: a paid order's link said that there was no such order

**Who found it.** An independent test of the box office.

**How it showed.** A fan paid, three nodes were paused at once, and her link said "No order with that number has been recorded."

**Cause.** The link asked only the database, and the sale was still in the outbox. A consumer that is down has the same effect.

**Fix.** The web server mirrors the outbox. An order that is there is "paid for, and its receipt is late". It says that there is no such order only if a mirror that is newer than the request lacks it, and the database lacks it afterwards. Without such a mirror it says after 2 s that orders cannot be looked up.

| Option | Why not |
|---|---|
| Read the outbox key | It has the customer's tag, and a link has only the order's number. |
| Scan for the key | Any stranger's link would then cost a scan of the cluster. |

**Test.** `TestAPaidOrdersLinkNeverSaysThatThereIsNoSuchOrder` in the box office.

**Cost.** One more watch for each web server. A wrong link takes about half a second, and asks the database a few times.
