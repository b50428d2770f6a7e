# W61: a Go call returned while its write could still apply

An independent test of the Go client closed it while a basket was being decided. `Submit` returned `ErrUnknown`, a read found the request absent, and the basket then committed, in 10 tries of 10.

**The cause.** `Close` and a cancelled context ended a sent write at once, with the one outcome that was not final. The coordinator took it for a final one.

**The fix.** Every outcome is final. A cancelled write returns its answer if that comes, and otherwise `ErrCancelled` once it can no longer start. `Close` waits likewise. That costs up to `StartWithin`, normally 200 ms. `ErrCancelled` stays, since programs test for it. The steps of a basket now see that it is cancelled, and its error wraps `ErrClosed` after `Close`.

**Tests.** Those in `client/final_test.go`. They replace `TestCancelIsNotFinal`, which asserted the old behaviour.
