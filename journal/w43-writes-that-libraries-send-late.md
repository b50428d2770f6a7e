# W43, W7, L7 and X3: writes that a library sends twice or late (open)

**Found by** a review. The documents said that a gateway's client needs no settings, and advised ioredis's `commandTimeout`. That only rejects a promise, and a command in the offline queue is first sent afterwards (W43, or X2).
And [the entry on W7](w07-pipelines-sent-again.md) was wrong that redis-py's plain client sends nothing again (X3). Our tests made it with `from_url`, which sets no retries, while the constructor sets three.

## Measured

One `INCRBY` met a gateway whose reply was lost, and which was then replaced. Another met a gateway that was away.

| Library | At its defaults | Settings with which neither happened |
|---|---|---|
| go-redis 9.24 | counted twice | `MaxRetries: -1` |
| redis-py 7.4 | counted twice | `retry=Retry(NoBackoff(), 0)` |
| ioredis 5 and 6 | counted twice; version 6 also sent late, with `commandTimeout` | `maxRetriesPerRequest: 0, enableOfflineQueue: false` |
| redis-rb 4.8 | counted twice | `reconnect_attempts: 0` |
| node-redis 6.4 | not run | `disableOfflineQueue: true` |
| redis-py 4.3, rueidis, valkey-glide, phpredis | neither | |

`clients.TestWithItsListedSettingsNoLibrarySendsAWriteTwiceOrLate` holds the last column.

## Why no server can close them

We checked the review's proofs, and they hold. A copy comes on a new connection, perhaps to another gateway, with no id and no time. It is byte for byte the request of a second caller, who must be served.
A write that is first sent late is likewise that of a caller who has just made it. L7 is the same: a bare `DEL` or `PEXPIRE` of a sold claim is also how a shop refunds it, and a second `POOL.TAKE` after a release is also a fan who has changed her mind.

Only something in the request can tell them apart, as the key of `ONCE` or `CAS.DO` does. Refusing all other writes would stop every lock and rate limiter that is promised to work, so it needs a new kind of user.
The settings are advice, and no fix. `clients.TestKnownW43IoredisSendsAWriteAfterItsOwnTimeout`, `clients.TestKnownL7ALateCopyOfAnExtensionPutsATimerOnASale` and the test of W7 show the bugs.
