# R34: `tutti bench` passed wrong answers

**How it showed.** An independent test put a lying proxy before a node. The bench passed when no hold ever ended, and `bench rush` when holds and releases that applied were answered as refused.

**Cause.** The checker knew only the earliest end of a hold. The rush kept no record of refusals, and took any surprise for the work of an earlier try.

**Fix.** A hold or claim that is seen 3 s after its time is a "late end". A timer may rightly stand still during an outage, so that time is counted on a clock for each row, which runs only while the row answers promptly, and by at most half a second between answers.
Adding up the outages that the run saw would be simpler, but would blame the store for an outage that no request met. The price is that a row which is seldom asked for is judged leniently.

A rush now needs a possible holder for every refusal. It excuses a fan's own value, or a refused release, only after a write that may have applied.

**Tests.** `onsale.TestAHoldMayEndLateOnlyByAnOutage` and `rush.TestAFalseRefusalIsFound`.

**Timers that end after the run.** A sold seat that had kept its timer still passed. The audit now sends `PTTL` for every seat that it finds taken. A sold one must have no timer. A held one must last until its earliest end,
and for no more than a whole hold and 3 s. Another copy of the generator, or a late write, can change the seat between the two reads. So a timer counts as wrong only if a third read finds the same version.
A script could read both at once, but the bench should not need Lua. A timer that cannot be read fails the run. A rush likewise reads the timer of every seat that is kept.
The tests are `onsale.TestAWrongTimerIsFoundThoughItEndsAfterTheRun`, whose three faulty stores all passed before, and `rush.TestTheAuditFindsAWrongTimer`.

**Cost, and what remains.** There is one more request for each seat that is taken, after the timed part. The comparison in `bench/` reads timers only through the Go client, since not every system has `PTTL`.
The timers of a pool's claims are not read, but its sum of sold claims shows one that has kept its timer.
