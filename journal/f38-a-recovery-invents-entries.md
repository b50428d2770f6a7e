# F38: a recovery put every old sale into the feed again

**Who found it.** An independent test.

**How it showed.** After `recover --accept-data-loss`, a feed had about 45,000 `set` entries for seats that nobody had written. They had pushed out all 200 real entries, which had survived and were unread.

**Cause.** A recovery [gives every key a new version](w62-salvaged-versions.md) by ordinary writes, and the feed took any new version for a change.

**Fix.** Those writes are not recorded. Every group gets `FEEDGAP` after a loss anyway, and reads its versions afresh. This also ends the burst of entries that could overfill a node before the next trim. A key that ends during the recovery still gets its `expired`.

**Test.** `sim.TestALossOfDataAddsNoEntryToAFeedAndRepeatsNoNumber`. The planted bug is `feed-records-a-renewal`.

**Cost.** None.
