# L11, X5 and X6: what a gateway could not see

A review found three more ways for a write to apply after its caller had given up. A FIN that is stuck behind a long pipeline was seen only in the gateway's own network namespace (L11), and only if the kernel answered `sock_diag` (X5). A suspend was not counted as a pause (X6).

**The cause.** Each detector said that all was well when it did not know.

**The fix.** [The fence](admission.md) covers what has been read. The rest is read only after a reply, which draws a reset from a closed socket. At its start the gateway asks the kernel about its own listener, and warns if that gets no answer. A pause is measured by the time of day as well, so a step of that clock by over a second now costs 0.2 s of refused writes.

**Tests.** `gateway.TestACommandWaitsForAWriteThatHasYetToBeSent`, and `tcp.TestAHangUpIsSeenThoughItIsStuckBehindUnsentData`. The suspend [got its test later](t14-unchecked-fixes.md).
