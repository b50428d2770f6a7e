# F96 and K17: phpredis's other false answers

**Found by** an independent test (F96), and by a review of [an earlier entry](phpredis-and-errors.md) (K17).

| How it showed | The cause | Now |
|---|---|---|
| `del` of keys in over 64 slots gave `false`, and the seats stayed. | The library throws at no error that begins with `ERR`. We had reworded only those of reads. | All of Tutti's own refusals of a command on keys are `REFUSED` to a nameless client. A `CAS` write keeps `ERR`, since `false` rightly says that it has not applied. |
| A failed script gave `false`, as does one that returns null. | The same | A script that fails is `REFUSED`. At first we also reworded the `ERR` that a script returns by itself. That broke our own load, which looks for its script's words, as other programs will. |
| After a failed `EXEC`, an idle client got errors for commands that it never sent. Behind a proxy, PHP could hang for a minute. | The gateway repeated the error for each queued command, and relied on the close being in the same packet. | The error comes once, and the connection closes later. PHP throws, but no longer hears the reason. |
| A later `RedisCluster` might connect again. | It was kept out only by its dislike of a simple string. | It gets [no map](one-server.md). |
| Inside `pipeline()`, a failed `multi()` gives an empty array, and a failed `mget` gives `false`. | The library takes the one error for an array's length, and overlooks the other. | **Still open.** The same bytes come from redis-py 4's default pipeline, so a close would cost that every reason, and invite it to send the transaction again. |

Reading the library's source for the last row showed that it reads only 253 bytes of that error, and would take the rest for the next reply. So the error of a nameless client's `EXEC` is now cut short.

**The tests.** `clients.TestNoLibrarySplitsACommandOrTakesItsRefusalForAnAnswer`, `clients.TestEveryLibraryThrowsAtEachKindOfErrorAndKeepsItsPlace`, which goes through a proxy, `resp.TestTheErrorOfASilentClientsExecFitsTheBufferOfPhpredis` and `clients.TestKnownK17PhpredisGivesAnEmptyArrayForAFailedTransactionInAPipeline`.

**What it costs.** A program on redis-py 4 or redis-rb 4 that looks for `ERR` in those errors now finds `REFUSED`.
