# F23: closing an overloaded Go client left holds waiting for ever

An independent test found it. In that earlier measurement, up to 3,067 calls of `Submit` had not returned 15 s after `Close`, although their deadline was 2 s.

## Cause

A payment that finds the line full takes the place of the last hold, which it hands to the sweeper to be ended. A sweeper that had stopped turned the call down, and `finishAt` ignored that. It was written for callers that hold a connection's lock, who cannot come so late.
`resend` and `expire` ignored the same answer, and the poller calls `resend` without that lock.

## Fix

The sweeper no longer turns anything down, so there is no answer to ignore. A call that comes after it has stopped ends with `ErrClosed` on a goroutine of its own, since its caller may hold a lock. A closed client also refuses a new request before it enters the line.

Ending the holds in `spanQueue.enter` would have mended one caller of four, and would run their `Done` inside another call's `Start`.

`client.TestCloseEndsAHoldThatLosesItsPlaceInTheLine` fails without the fix. It costs nothing.
