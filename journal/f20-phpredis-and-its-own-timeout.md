# F20: after its own timeout, phpredis was one reply behind

**Found by** an independent test.

**How it showed.** A gateway was paused for longer than a PHP worker's read timeout. The worker sent its `CAS.DO` again, as the manual said, and read the first copy's reply. Each later order got the reply to the one before, so four of eight fans were told that they held a seat of Bob's.

**The cause.** phpredis 5.3 keeps its connection when `rawCommand`, `eval` or `scan` times out.

**The fix.** A close after the late reply would not help, since the library reads what is in its socket first. So a gateway withholds the reply, and closes, when a client that has not named itself may have given up. It has three signs:

- A lone request, or one and its copy, has waited in the socket through a stall of 1.9 s, and nothing else is unanswered. The input is not run.
- The reply to a lone request that is safe to repeat would come after 1.9 s. Only a gateway that has broken its promise of 1.5 s is so late.
- More input comes when such a request has been unanswered for 0.4 s. The new input is not run.

At first we closed in place of any late reply. A review pointed out that redis-rb 4 sends a write again after a close. Our own test of that doubled nothing, but [an independent one did](f150-f153-closes-on-a-guess.md). So a close now follows only what is safe to repeat, and spares a client that writes in small letters, as that one does.

**The tests.** `clients.TestEveryLibraryKeepsItsPlaceAfterItsOwnTimeout`, `clients.TestPhpredisKeepsItsPlaceIfItSendsARequestAgainBeforeItsReply` and `clients.TestAStallOfAGatewayMakesNoLibraryRunAWriteAgain`.

**What it costs.** A nameless client that shares its connection among callers can lose that connection in an outage.

**What is left.** A gateway sees no sign if the timeout is under 2 s and the worker sends nothing more until the reply has left, or if the network delays the reply. It cannot know the client's timeout, and the bytes that it receives are the same as those of a client that has read its reply. Only a close after every reply would be safe. We also leave the connection open if the stall comes while a pipeline or a script without a name is under way. So the manual also tells PHP to close after any exception, and `clients.TestKnownF20PhpredisLosesItsPlaceAfterAShortTimeoutUnlessItCloses` shows the rest.
