# S36 and X13: Go calls that ignored their deadlines

In an independent test, a basket with a deadline of 1 s returned after 9.8 s, behind 5,000 with longer ones. A review added that a deadline without a monotonic reading shifted with every step of the clock since `Dial` (X13). Also, the longest `Timeout` overflowed, and a call of over 9 MiB made the node close a connection that others shared.

**The cause.** The queue of baskets looked only at its head. Deadlines were subtracted from the time of `Dial`, and had no bound. Only the gateway checked the size of a request.

**The fix.** The queue's alarm takes out every call that is over. A deadline is counted from now, up to ten years. The client refuses what the gateway refuses. The alarm costs one pass of the queue every 10 ms.

**Tests.** The last three in `client/final_test.go`. `client.TestADeadlineByTheTimeOfDayHoldsAfterTheClockHasBeenSet` covers X13.
