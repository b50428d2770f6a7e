# T9: the Go client could panic just after `Dial`

**How it showed.** `chaos.TestSlice` died once under the race detector, of a nil pointer in the sweeper of a client that was half a second old. An application or a gateway could have died in the same way. The code was the same at 47501fc.

**The cause.** The system was wrong. A sweep read the routes once, at its start, and during `Dial` there are none. If it then waited for a processor until `Dial` had returned and a call had been refused or had stalled, it looked that call up in no routes at all.
Later in a client's life, the same delay could make it take a call's new leader for a replaced one, and so move or give up the call needlessly.

**The fix.** The routes are read under the lock that guards the calls, so they are never older than any of those.

**The test.** `client.TestASweepThatBeganDuringDialUsesThePresentRoutes` panics without the fix.

**The cost.** One more atomic load for each connection in a sweep.
