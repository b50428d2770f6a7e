# T5: the test of hoards failed now and then

**How it showed.** In `e2e.TestAClientThatHoardsMemoryFailsNoRequestOfAnother`, a polite request now and then got `TIMEOUT` or `TRYAGAIN` beside half-sent requests at a gateway (earlier measurements).
With eight copies of the test on two cores, the old code passed 48 runs of 48. With eighteen copies on one core it failed all 19 runs that ended within 150 s, most with those errors or others like them, and seven while setting up.

**The likely cause.** A hoarder that had to pay lost its connection, reconnected, and sent its 900 KB again, and so did 160 others, again and again. On a machine that was short of processors already,
that starved the polite requests. We did not confirm this with a profile.

**The fix.** Since [W6](w06-late-large-requests.md) and [W7](w07-pipelines-sent-again.md), a half-read request or a wait is refused and its connection stays open, so these hoarders do not come back.
Under the same eighteen copies, no polite request failed in 19 runs. A client that does reconnect in a loop is a flood, which [S9](s09-busy-connections.md) deals with.

**A later comparison settled it.** Twelve copies of each version ran at the same time, each version on a core of its own. At 47501fc 34 runs of 36 failed, with the errors above among others, and with the fix none of 36 did.
To repeat it, start twelve copies of `taskset -c 0 go test -count 3 -run Hoards ./e2e`.

Three of those 19 runs failed before any hoarding began, when a write of 1.1 MB that sets the test up timed out. The test now repeats that write until it is served. What it checks is unchanged.
A failed test also prints its gateways' logs now.
