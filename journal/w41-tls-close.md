# W41: TLS's close was not taken for a hang-up

In an independent test, redis.asyncio timed out on a hold, sent `close_notify` and kept its socket. The hold applied after a read, in 10 tries of 10 at a gateway and 29 of 30 at a node that was paused for 120 ms.

**The cause.** Hang-ups were looked for in TCP. The node read the write and the alert together, and dropped the alert. A review found a second way (X4): under TLS 1.2 one read returns both data and the end.

**The fix.** At a gateway, [the fence](admission.md). On both, the end counts before the requests ahead of it run. The first version missed the alert behind a pipeline of 4,500 bytes, since an idle connection reads 1 KiB at a time. So under TLS the buffer now grows to 64 KiB before anything runs.

That missed an alert behind a longer pipeline. A new test showed that it also missed one behind 256 small records, which is all that one call read. Now the server takes all that the kernel had when it looked, however long that is.

**What is left.** It does not do so if the connection's last input was large too, or if memory is scarce. A bulk loader's socket is always full, so each would keep megabytes for as long as it ran, and a pipeline's input cannot be given back in a shortage.
Nor can the kernel tell us, since TLS 1.3 hides a record's type. `resp.TestKnownW41TLSsCloseIsSeenInAStreamOfRequests` shows it. The cost is one more system call for a read of several records, which we did not measure.

**Tests.** `resp.TestAWriteDoesNotStartIfTLSWasClosedBehindIt`, and `sim.TestNoReadPassesAWriteWithoutADeadline`.
