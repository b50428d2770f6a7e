# F20: after its own timeout, phpredis was one reply behind

**Found by** an independent test.

**How it showed.** A gateway was paused for longer than a PHP worker's read timeout. The worker sent its `CAS.DO` again, as the manual said, and read the first copy's reply. Each later order got the reply to the one before, so four of eight fans were told that they held a seat of Bob's.

**The cause.** phpredis 5.3 keeps its connection when `rawCommand`, `eval` or `scan` times out.

**The fix.** A close after the late reply would not help, since the library reads what is in its socket first. So a gateway withholds the reply, and closes, when a client that has not named itself may have given up. It has two signs:

- The reply would come 1.9 s or more after the request may have arrived. That counts the time for which the process stood still. Only a gateway that has broken its promise of 1.5 s is so late.
- More input comes when a lone request has been unanswered for 0.4 s, and that request is safe to repeat. The new input is not run.

**The tests.** `clients.TestEveryLibraryKeepsItsPlaceAfterItsOwnTimeout` and `clients.TestPhpredisKeepsItsPlaceIfItSendsARequestAgainBeforeItsReply`.

**What it costs.** After a stall of 1.9 s, redis-rb 4 at its defaults sends a write again, as after any broken connection. Before, that took a stall of 5 s, which is its own timeout. A nameless client that shares its connection among callers can lose that connection in an outage.

**What is left.** A gateway sees neither sign if the timeout is under 2 s and the worker sends nothing more until the reply has left, or if the network delays the reply. It cannot know the client's timeout, and the bytes that it receives are the same as those of a client that has read its reply. Only a close after every reply would be safe. So the manual also tells PHP to close after any exception, and `clients.TestKnownF20PhpredisLosesItsPlaceAfterAShortTimeoutUnlessItCloses` shows the rest.
