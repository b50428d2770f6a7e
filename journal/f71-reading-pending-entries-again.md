# F71, F72: deliveries were not counted as in Redis

**Who found it.** An independent test.

**How it showed.** After one read with `>` and five with `0`, Redis said 6 deliveries. Tutti said 2, and let another consumer claim the entry as idle. And ten claims with `JUSTID`, which Redis does not count, made 11.

**Cause.** An order's token both links the pages of a read and marks a repeated order. A read from the same id as the last got the last one's token, so the home took it for a copy. No order said that it was for `JUSTID`.

**Fix.** A read from `0` always gets a new token, and the home counts a later page whatever its token. Tokens have always been odd, so an even one now marks a claim that does not count.

We had thought that both needed new fields. But a node of 0.5.0 refuses an order with more bytes, and a gateway does not know the cluster's version. As it is, such a node just counts as it used to. The first fix had the gateway ask whether earlier pages were still pending, and that is deleted.

**Test.** `e2e.TestEachReadOfAPendingEntryIsADelivery`. Valkey 9.1 gives the same counts for reads from an id, and for both kinds of claim. `e2e.TestAGroupKeepsAKeysEntriesInOrderAmongItsConsumers` had expected 5 deliveries where Valkey says 4, and was corrected.

**Cost.** Each counted read is a write at the feed's home. If a failover makes a gateway send the order for a later page twice, that counts twice, as when a client of Redis resends.
