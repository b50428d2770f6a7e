# F21: rueidis applied a transaction twice

**Found by** an independent test.

**How it showed.** With connections reset between two packets of replies, eight counters that were each raised once by `MULTI`, `INCR`, `GET`, `EXEC` ended at 2. Their callers got no error.

**The cause.** A gateway answered `CLUSTER SLOTS`, so rueidis became a cluster client. That one sends a whole transaction again if a read in it met a broken connection.

**The fix.** [A gateway is one server](one-server.md) to it. On Redis's words for that, rueidis becomes its plain client.

**The test.** `clients.TestWithItsListedSettingsNoLibrarySendsAWriteTwiceOrLate` now resets a connection in the middle of a transaction's replies, and opens rueidis at its defaults. It used to set `ForceSingleClient`.

**What it costs.** rueidis takes one gateway's address, and fails at once with several. Its plain client spreads its callers over up to four connections, where the cluster client had one.
