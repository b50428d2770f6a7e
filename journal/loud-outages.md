# An outage must not read as an absent key

**The problem.** The fix of [W7](w07-pipelines-sent-again.md) put `NOTAPPLIED` in place of `CLUSTERDOWN`. phpredis's cluster client throws on `CLUSTERDOWN` alone, and turns every other error into `false`,
which is also its word for "no such key". So during an outage a sold seat read as free (earlier measurements, and now `clients.TestPhpredisThrowsOnAnOutage`).

| Option | Why, or why not |
|---|---|
| `CLUSTERDOWN` for phpredis | It sends no name and no greeting. Nor does redis-py 4's cluster client, which answers that word by sending a whole pipeline again |
| Close the connection | The same: other libraries then send their writes again |
| Remember the addresses that asked for `CLUSTER SLOTS` and said nothing else | Only the seed node sees that, and a gateway forgets it when it restarts |
| A word that only *begins* with `CLUSTERDOWN` | phpredis throws on it, and go-redis, redis-py and ioredis compare the whole word. Chosen |

Only the last was built. It changes a word that programs look for, so it is used as narrowly as it can be: on a connection that has neither greeted nor named its library, and for a command whose `false` would say
something about a key. `clients.TestNoReplyMakesAStockClientRunAWriteAgain` shows that W7 has not come back.

**What remains.** That client still turns a write's `TIMEOUT` into `false`, as it does Redis's `OOM`. Renaming `TIMEOUT` would tell older programs that the write had not applied. The plain client's `mget` gives `false`
for any error, in place of the whole array.

## The same fault in the Go client

`Do("SCAN")` returned 11,000 of 60,000 keys, those of the node that led slot 0 (earlier measurements). A gateway already scans and counts the whole cluster, so the client now refuses these, and points there.
