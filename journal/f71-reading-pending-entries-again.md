# F71: reading pending entries again was not counted (partly open)

**Who found it.** An independent test.

**How it showed.** After one read with `>` and five with `0`, Redis said 6 deliveries. Tutti said 2, and let another consumer claim the entry as idle.

**Cause.** An order's token both links the pages of a read and marks a repeated order. A read from the same id as the last got the last one's token, so the home took it for a copy.

**Fix.** A read from `0` always gets a new token. So does a repeated read from a later id, if the consumer has nothing pending before that.

A later page that is read again while an earlier one is pending keeps its token, and is still not counted. With a new one it would leave out the entries whose keys are in earlier pages. That needs a second token in the order, as F72, in which `JUSTID` counts as a delivery, needs a flag there. Both are open.

**Test.** `e2e.TestEachReadOfAPendingEntryIsADelivery`. `known.TestKnownF71` shows what is left.

**Cost.** Reading a later page again takes one more request to the feed's home, and each counted read is a write there.
