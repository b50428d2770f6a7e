# W87: a write behind reads survived a long pause

An independent test stopped a gateway for 2.5 s, while a caller sent 50 reads and a write. The write applied after a later read had found it absent, nine times of nine. 0.3.0 refused it.

**The cause.** A write is refused if it is read within 200 ms of a pause. But [input that has only reads](r60-writes-after-a-pause.md) slept for just those 200 ms, and the rest of its socket then seemed fresh.

**The fix.** Reads do not sleep after a pause of over a second. The writes for which they would wait are refused anyway. It costs nothing.

**What is left.** After a stall of under a second, such a write is read too late for the fence, and only its hang-up stops it, as in 0.3.0. That is [W13](w13-late-holds.md).

**Tests.** `gateway.TestAWriteBehindReadsIsRefusedAfterALongPause`.
