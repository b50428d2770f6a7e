# W41: TLS's close was not taken for a hang-up

In an independent test, redis.asyncio timed out on a hold, sent `close_notify` and kept its socket. The hold applied after a read, in 10 tries of 10 at a gateway and 29 of 30 at a node that was paused for 120 ms.

**The cause.** Hang-ups were looked for in TCP. The node read the write and the alert together, and dropped the alert. A review found a second way (X4): under TLS 1.2 one read returns both data and the end.

**The fix.** At a gateway, [the fence](admission.md). On both, the end counts before the requests ahead of it run. The first version missed the alert behind a pipeline of 4,500 bytes, since an idle connection reads 1 KiB at a time. So under TLS the buffer now grows to 64 KiB before anything runs. An alert behind more than that is still seen late.

**Tests.** `resp.TestAWriteDoesNotStartIfTLSWasClosedBehindIt`, and `sim.TestNoReadPassesAWriteWithoutADeadline`.
