# F110: the outbox forgot sales that PostgreSQL's standby did not have

**Who found it.** An independent test of the box office, on PostgreSQL with one synchronous standby.

**How it showed.** The standby was cut off, ten fans paid, and 15 s later it was promoted. Three to five of those sales were in neither the database nor the outbox. With a failover after 1 s, none was lost.

**Cause.** The first insert committed on the primary and waited for the standby. The consumer gave up after 10 s, and rightly kept the outbox key. But the row was now visible. The repeat, with `ON CONFLICT DO NOTHING`, wrote nothing, so it waited for no standby and succeeded. The manual taught the same statement.

**Fix.** A repeat writes the row again, with `DO UPDATE SET id = excluded.id`. Its commit comes later in the log than the first, so waiting for it covers both. The triggers are on inserts, and do not fire for it. The table of refused orders had the same fault.

**Test.** `TestARepeatedSaleWaitsForTheStandbyToo` in the box office. The independent test's failover now loses nothing.

**Cost, and what is left.** A repeat costs a commit. SQLite has no standby. Whether it has a like gap, if it is killed within a commit and the power then fails, has not been tried.
