# F114: a gateway that restarted in an outage crashed ioredis 5

**Found by** an independent test.

**How it showed.** The library connected again, and sent `SUBSCRIBE` by itself. The gateway had not reached the cluster yet, and answered `NOTAPPLIED`. Nothing can catch that promise, so Node exited. ioredis 6 lived, but was never subscribed again.

**The cause.** Redis has no passing error for `SUBSCRIBE`, so libraries expect none. A gateway had three: no cluster yet, too many new watches at once, and no room for another.

**The fix.** A `SUBSCRIBE` that is well formed and permitted is confirmed at once, and its watch begins when it can. Until then the subscriber gets progress without a time, as a running one does in an outage. A lack of room, or a gateway with the wrong cluster's name, ends it with an `error` message.

**The test.** `gateway.TestASubscriptionWaitsForTheClusterAndEndsOnlyIfThatIsTheWrongOne`.

**What it costs.** A program that looked for those errors in the reply must look at the messages, as it already had to for a watch that outgrows its room.
