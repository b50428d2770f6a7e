# F192: phpredis lost its place if it connected to the Unix socket during a stall

**Found by** an independent test of [the fix of F152](f150-f153-closes-on-a-guess.md), before any release.

**How it showed.** A PHP worker connected while its gateway was paused for 2.5 s, and gave up on its `CAS.DO`. It got the late reply for its next command, and 10 of 30 fans were told that they held a seat of Bob's.

**The cause.** Only for TCP does the kernel tell a request's age. Elsewhere we took a request to be no older than its connection, and counted that from when the gateway accepted it, which was after the stall.

**The fix.** That bound is gone. A lone first request that is read just after a stall may be as old as the stall, so its connection closes and it is not run.

**The test.** `resp.TestAUnixConnectionThatIsAcceptedAfterAStallMayHaveWaitedThroughIt`.

**What it costs.** Off TCP, a nameless client that connects within 0.2 s after a stall of 1.9 s can lose its connection needlessly. Its request has not run.

**What is left.** The same test noted that a fresh pipeline which begins with two identical `CAS.GET`s still counts as stalled, and so can hang as in F152. With such pipelines, all eight workers of that bug's script did hang. Its bytes are those of a request that was sent again, as in [F20](f20-phpredis-and-its-own-timeout.md). Sparing it could sell a seat twice, so we keep the close, unless the kernel shows that both copies came within 0.1 s of the connection's last reply. No timeout can lie between those, and a busy worker sends just so. `resp.TestAPipelineOfTwoCopiesThatFollowsAReplyAtOnceIsNotTakenForAResend` has that case. After a pause the close remains. `resp.TestKnownF20APipelineThatBeginsWithTwoCopiesIsClosedAfterAStall` shows that.
