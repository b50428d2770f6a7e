# F68: one binary value stopped the manual's Python consumer for good

**Who found it.** An independent test.

**How it showed.** After a `SETBIT` under the feed's prefix, the loop ended with `UnicodeDecodeError` at every start.

**Cause.** redis-py decodes a whole reply before the program sees any id.

**Fix.** The loop decodes with `surrogateescape`, which loses no byte. It also stops at a wrong password, missing rights or a renamed cluster, which it used to retry in silence, and logs what it retries.

**Test.** `clients.TestTheManualsConsumerPassesABinaryValue` runs the loop from the page.

**Cost.** None.
