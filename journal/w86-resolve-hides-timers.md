# W86: `tutti resolve` showed a confirm as no change

**Found by** an independent test of the operator's tools, from reading the code.

**How it showed.** A request that confirms holds with `PERSIST` was listed as `"x" -> "x"`. An operator could take it for harmless and release it, and the confirmed seats would then expire.

**Cause.** A change had only its values.

**Fix.** Each line also says what happens to the timer, if the key has one before or after: `"x" -> "x"; a timer -> no timer`. The JSON gains the field `Timer`.

**Tests.** `participant.TestAChangeSaysWhatHappensToTheTimer`, and on real processes `e2e.TestRequestsThatLostTheirDecisionsWaitForTheOperator`, whose seats now have timers.

**Cost.** None known.
