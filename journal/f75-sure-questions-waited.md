# F75: a distant feed's reads failed beside consumers that waited

**Who found it.** An independent test.

**How it showed.** With sites 45 ms apart and 48 consumers waiting, 5 to 16 of 20 reads of an empty feed got `NOTAPPLIED` in place of null.

**Cause.** A null needs a sure answer from every ensemble. No question went out while another was under way, and the waiting consumers always had a plain one under way.

**Fix.** A sure question goes out beside a plain one.

**Test.** `consumer.TestAFarFeedIsFoundEmptyBesideConsumersThatWait`.

**Cost.** None.
