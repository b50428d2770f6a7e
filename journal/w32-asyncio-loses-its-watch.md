# W32: redis.asyncio lost its watch when a read was cancelled

**Found by** a review, on real processes. Ann put her own time limit on the `GET` after her `WATCH`, and the gateway paused for 0.1 s. She then overwrote Bob's sale, 5 times of 5.

**The cause.** The cancelled read closed the connection, and the next one reconnected unseen. The library gave the name redis-py, which was trusted to keep a watch or fail.

**The fix.** No library is trusted by its name. [Only a declared connection may watch](declared-watches.md), and its successor refuses a transaction without a watch. That entry has the cost.

**Tests.** `resp.TestOnlyADeclarationInTheHandshakeAllowsAWatch` fails on the old code. `clients.TestNoLibrarySellsASeatTwiceWithWatch` takes ten libraries through each declaration that they can make.
