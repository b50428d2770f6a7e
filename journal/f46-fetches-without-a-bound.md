# F46, F67: a fetch had no bound in memory, and a fixed one in time

**Who found it.** An independent test.

**How it showed.** Six hundred consumers without a `COUNT` took a gateway from 108 MiB to 1.8 GiB (F46). On a link of 30 Mbit/s, a consumer that was 16 MB behind got no entry in 45 s, while the link carried 168 MB (F67).

**Cause.** Every fetch asked for 8 MiB, started at once, and was thrown away after 1.4 s.

**Fix.** A fetch first borrows from 32 MiB that its group's consumers share. It borrows four times what its entries would take at the size of the last ones, and asks no node for more. A limit on the number of fetches would have been simpler, but would slow a hundred consumers with small batches. After a fetch that has run out of time, the group's next asks for a quarter. That doubles again after each quick one.

The gateway now peaks at 276 MiB, and the slow consumer has its 16 MB in 7 s.

**What our first form broke.** A second independent test found two faults in it. The memory was shared by all of a user's feeds, with no limit on the wait, so consumers whose home was frozen starved another feed (F210). Each group now has its own, and a wait ends after 1.4 s. And a claim threw away all that it had fetched beyond its first missing entry, which with small fetches took up to 48 s (F212). It now keeps those, claims no more than one fetch should bring, and returns what it has after 1.4 s.

**Tests.** `consumer.TestConsumersWhoseHomeIsFrozenHoldUpNoOtherFeed`, `consumer.TestAClaimOnASlowLinkAnswersSoonAndFetchesFewEntriesTwice`, `consumer.TestHundredsOfConsumersFetchLittleAtOnce` and `consumer.TestAConsumerWhoseBatchIsTooMuchForItsLinkGetsSmallerOnes`.

**Cost.** A reply can have fewer entries than its `COUNT` just after a failover, or when entries suddenly grow.
