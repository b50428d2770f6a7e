# F35: `XREADGROUP NOACK` threw away entries that it had acknowledged

**Who found it.** An independent test.

**How it showed.** The feed's home had no majority for two seconds, or the gateway was paused for that long. One read got `TIMEOUT`, nothing was pending afterwards, and that read's entries never came. There was no `FEEDGAP`.

**Cause.** The gateway acknowledged the entries first, and only then decided whether to send them. An acknowledgement without an answer made the read fail, and applied later. A reply for which memory was short was dropped after its acknowledgement too.

**Fix.** The order is now the other way round. The reply is written and paid for first. Only then are its entries acknowledged, and the reply is sent whatever becomes of that. If the acknowledgement never applies, they come again at the consumer's next read.

Sending the reply before the acknowledgement would save a round trip. But a consumer with a pool of connections could then read again at once, and get entries twice with no fault at all.

**Test.** `streams.TestNoAckSendsEveryEntryThatItAcknowledges`.

**Cost.** After a fault, a `NOACK` reader may get an entry twice, as any other may. The fix is in the gateway, so one of 0.5.0 still has the bug.
