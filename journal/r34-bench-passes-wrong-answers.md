# R34: `tutti bench` passed wrong answers (partly open)

**How it showed.** An independent test put a lying proxy before a node. The bench passed when no hold ever ended, and `bench rush` when holds and releases that applied were answered as refused.

**Cause.** The checker knew only the earliest end of a hold. The rush kept no record of refusals, and took any surprise for the work of an earlier try.

**Fix.** A hold or claim that is seen 3 s after its time is a "late end". A timer may rightly stand still during an outage, so that time is counted on a clock for each row, which runs only while the row answers promptly, and by at most half a second between answers.
Adding up the outages that the run saw would be simpler, but would blame the store for an outage that no request met. The price is that a row which is seldom asked for is judged leniently.

A rush now needs a possible holder for every refusal. It excuses a fan's own value, or a refused release, only after a write that may have applied.

**Tests.** `onsale.TestAHoldMayEndLateOnlyByAnOutage` and `rush.TestAFalseRefusalIsFound`.

**What remains.** The audit reads no timers, so it misses a sold seat that has kept a timer which ends after the run. The cost to the generator was not measured.
