# L46: Keyv took a refused read for missing keys

**Found by** an earlier review, and listed as a known issue since.

**How it showed.** Keyv's `getMany` of 300 keys without a tag gave nothing, though the keys were there.

**The cause.** An `MGET` could span only 64 slots, and Keyv at its defaults takes every error for a miss. It hides a closed connection too, so only an answer helps.

**The fix.** The limit is that of a write's commit, whose record names its slots. A read has no commit, so it may now span any number. A gateway charges it for each. It may still name only 4,096 keys.

**What it costs.** A read of keys that keep changing takes a place in their queues, so a wider one holds writes up for longer. Five nodes, a gateway and the load shared four cores of a busy machine, for one run of 2 s each. Four callers set random ones of the keys, and four read them all.

| Keys, each in a slot of its own | `MGET` alone, median | Beside the writes, median | The longest `SET` |
|---|--:|--:|--:|
| 64 | 1.0 ms | 11 ms | 18 ms |
| 300 | 3.0 ms | 28 ms | 27 ms |
| 1,000 | 10 ms | 86 ms | 69 ms |
| 4,096 | 76 ms | 505 ms | 268 ms |

None failed. Without readers, the longest `SET` took 4 to 9 ms.

**The test.** `clients.TestKeyvReadsManyKeysWithoutATag`.

**What is left.** Keyv hides any other error, as it does with Redis. And go-redis's `Channel` drops a message when its reader has been away for a minute. A gateway cannot see that, since the library has read the message. Numbering the messages would help only a program that knows of the danger, which can use `ReceiveMessage`. `clients.TestKnownL46TheChannelOfGoRedisDropsChangesForASlowReader` shows it.
