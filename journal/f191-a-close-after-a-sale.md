# F191: redis-rb heard that a sale was not run, though it had applied

**Found by** an independent test of [the fix of F151](f150-f153-closes-on-a-guess.md), before any release.

**How it showed.** A gateway was paused for 2.1 s, and then closed the connection in place of the reply to a successful `CAS.SET`. redis-rb 4 sent the command again in silence, and its program got `NOTAPPLIED`.

**The cause.** We took every `CAS` command for safe to repeat. But `CAS.SET` and `CAS.DEL` save no reply, so a second copy knows nothing of the first.

**The fix.** Once they are under way, those two get their reply however late it is, like any other write without a name. If they have only waited in the socket, the connection still closes, since they have not run.

**The test.** `resp.TestALateReplyBecomesACloseOnlyIfItsRequestIsAloneAndSafeToRepeat`.

**What it costs.** [F20](f20-phpredis-and-its-own-timeout.md) is open again, as in 0.5.0, for a PHP worker whose `CAS.SET` or `CAS.DEL` is under way when it gives up. Unless it closes its connection, it is then one reply behind, and can sell a seat twice. On a connection with only `CAS` commands, the two libraries send the same bytes, so a gateway cannot serve both. We chose that its own close must never make an answer wrong. F20's own case holds seats with `CAS.DO`, and stays fixed.
