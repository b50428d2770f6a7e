# F22: cluster clients split atomic commands

**Found by** an independent test.

**How it showed.** Through redis-py's `RedisCluster` or valkey-glide's `GlideClusterClient`, a `DEL` of a plain key and a guarded one got `GUARDED`, and the plain key was gone. An `MGET` saw half of an order in 41 of 431 reads.

**The cause.** Given a map, they send one command for each slot, although one shard has them all. The test that we wrote for this found that node-redis 6.4 does so too.

**The fix.** [Only go-redis gets a map](one-server.md).

**The tests.** `clients.TestNoLibrarySplitsACommandOrTakesItsRefusalForAnAnswer`, `clients.TestOtherClusterClientsFailAsTheyConnect` and `gateway.TestItIsOneServerToEveryLibraryThatIsNotKnownToBeSafeWithAMap`.

**What it costs.** Programs with another cluster client must change to the plain one, and `redis-cli --cluster` does not work.
