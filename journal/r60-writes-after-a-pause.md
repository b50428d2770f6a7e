# R60: fresh writes were refused after a pause

An independent test stopped a gateway for 0.9 s. Writes that were first sent up to 190 ms after it woke got `NOTAPPLIED`. The same rule refused deep pipelines after a failover, and made `e2e.TestAClientThatHoardsMemoryFailsNoRequestOfAnother` fail on a busy machine.

**The cause.** A write that might have lain unread for 250 ms was refused if any other connection had used its slot since. Both the age and the slot were guesses.

**The fix.** That rule is gone. For 200 ms after a stall of over 250 ms, input that has only reads waits, while the writes in the other sockets enter [the fence](fence-that-waits.md). As in 0.3.0, writes are still refused after a pause of over a second.

**Tests.** `gateway.TestAfterAPauseAReadWaitsForAWriteThatWasStillInItsSocket`.

**The cost.** Those reads take up to 200 ms longer. And the old rule covered two cases that now belong to W13 again, as in 0.3.0, if a caller gives up without hanging up. During a pause it may send a second *write* on another connection, and the gateway cannot tell which came first. Or its write may be unread because its connection waits for a turn in an overloaded gateway.
