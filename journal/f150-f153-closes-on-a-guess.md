# F150 to F153: closes on a guess

**Found by** an independent test of the fixes of [F20](f20-phpredis-and-its-own-timeout.md) and [W41](w41-tls-close.md#the-fix-of-060), before any release. Those fixes had caused three of the four.

| | How it showed | The cause | The fix |
|---|---|---|---|
| F150 | phpredis still lost its place if a gateway stalled during its `CAS.WAIT`. | A wait was never late. | It is, if it ends just after a stall of 1.9 s. |
| F151 | After a stall of 2.1 s, nameless ioredis and redis-rb applied `INCR`s twice. | Any late reply became a close. | Only that of a lone request which is safe to repeat does, and never for a client that writes in small letters. |
| F152 | After such a stall, PHP workers hung for a minute or more. | Fresh pipelines counted as late, and were closed at once. The library then waits on a new connection, once for each reply that is left. | No pipeline is closed, unless it begins with two copies of a request. A lone request's age comes from the kernel, and a close waits until the library has begun to read. |
| F153 | With no fault, 40 redis-py 7 loaders under TLS were cut off, and applied pipelines twice. | Their last record looks like TLS's close. The gateway read megabytes ahead to find out, and evicted them for want of room. Not evicting there was not enough: the memory itself was recalled, and 7 of 321 pipelines were still cut. | It reads ahead only what needs no loan. That reopens a part of W41. |

The same test led to two more of phpredis's misreadings. `hScan`, `sScan`, `zScan` and two calls of `acl` leave an error unread as `scan` does, and now get its close. And an `ERR` for `CAS.CANCEL` read as its null, so it is now `REFUSED`.

**The tests.** `clients.TestPhpredisNeitherLosesItsPlaceNorHangsAtAStalledGateway`, `resp.TestALateReplyBecomesACloseOnlyIfItsRequestIsAloneAndSafeToRepeat`, `clients.TestPhpredisThrowsAndKeepsItsPlaceAtCommandsThatTuttiLacksOrRefuses` and `resp.TestALoaderUnderTLSBorrowsNothingToLookForTheClose`.

**What it costs.** More of F20 stays open: a stall that meets a pipeline, or a worker that has gone on to another command meanwhile. The gateway cannot tell those two apart.
