# F83: valkey-glide gave up before a gateway answered

**Found by** an independent test.

**How it showed.** Three nodes were paused for 0.7 s. All 40 holds got the library's own timeout, and all 40 applied. The manual said that a gateway answers before any library's default timeout, and that this library needs no setting.

**The cause.** The manual was wrong: the default is 250 ms. Our test's driver had raised it to 5 s without saying so in the manual.

**The fix** is in the manual, which lists `requestTimeout` and asks 2 s of every library. No gateway can do better. A failover takes about 250 ms, and a write's `TIMEOUT` is final only once the write can no longer apply. The library keeps its connection, so the gateway does not learn that it has given up. The setting for redis-rb 5 is from that library's documents, and has not been tried.

**The test.** `clients.TestEveryLibraryKeepsItsPlaceAfterItsOwnTimeout` runs the library with its own timeout, through the pattern for holds.
