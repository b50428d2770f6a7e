# A pool refused the room of a claim that had ended

An independent test of pools found it. A request across slots shortened a claim's timer, was answered, and lost its gateway. After the new time, a take was refused at once.

The pool noted when its marked claims were due by the timers that they used to have. It now asks `mark.due`, which is the earlier of the old timer and the new one, so the take waits for the settling. A script that was refused before that time does not hold after it. This costs nothing.

`TestATakeWaitsForAClaimWhoseTimerMayHaveBeenShortened` tries three ways to shorten a claim.
