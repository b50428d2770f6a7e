# W36: a power cut lost a paid order from the box office's database

**Found by** an independent test of the example, with SQLite on a loop mount. Each of three cuts lost the last order, which had already left the outbox.

**The cause.** SQLite commits by deleting its journal, and at its default level does not sync the directory. The journal came back, and the sale was rolled back.

**The fix** is `synchronous(EXTRA)`, and `fullfsync` for macOS. It costs one more sync for each sale, away from any fan's request. We did not measure that. Nine orders of nine now outlast the cuts.
`TestSQLiteSyncsTheEndOfACommit` checks only the level, since a real cut needs root.

**The same loss by other ways.** Both were suspected by that test, and both showed.

- A PostgreSQL with `synchronous_commit=off` lost a sale in a crash. The example now turns that on for its own sessions (`TestASaleOutlastsACrashOfAPostgresThatCommitsLazily`). A failover to an asynchronous replica is beyond its reach.
- A consumer that was started with `-addr` and without `-postgres` drained a shop's sales into a local file. Each database now has a random id, the first consumer stores its own in Tutti, and one with another exits (`TestASecondDatabaseTakesNoSales`).
