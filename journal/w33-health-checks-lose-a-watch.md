# W33: redis-py with health checks lost its watch

**Found by** an independent test of libraries. After two restarts of a gateway, a watched transaction overwrote an acknowledged sale, in 4 runs of 4.

**The cause.** A `PING` before the library's name was taken as the sign of `health_check_interval`. A connection object that reconnects within the interval sends none, and so was trusted.

**The fix.** The report suggested one more sign, which would have missed [W32](w32-asyncio-loses-its-watch.md). We deleted all of them, and [ask for a declaration](declared-watches.md). That entry has the cost.

**The test** is `resp.TestOnlyADeclarationInTheHandshakeAllowsAWatch`.
