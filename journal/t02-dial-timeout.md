# T2: a dial over loopback timed out in a test

**How it showed.** Now and then, on a starved machine, a test in `e2e/fleet` failed with "dial tcp: i/o timeout". In an earlier measurement the kernel had made the connection 1.66 s before that.

**The cause.** The test was wrong. `workload.Connect` means to demand that a node's port accepts a connection within a second. It measured that on the clock of its own goroutine, and so also counted the time for
which the test's process waited for a processor.

**The fix.** It now asks the kernel whether the first packet had to be sent again, which the kernel does after one second. The limit is the same, and the dialler's own delay no longer counts.
Other systems than Linux cannot be asked, and there a dial only has to end within 20 s.

**Tests.** `workload.TestADialDoesNotCountTheDiallersOwnDelay` holds the goroutine up for the whole second. `workload.TestAConnectionThatTookASecondTryIsAFailure` shows that the check can still fail.

An independent review found the new check as strict as the old on Linux.

**The cost.** None.
