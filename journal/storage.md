# Storage: one Pebble store, one group commit

The figures below are from before 1879905, when commits went straight to Pebble. [What changed since](#a-log-of-our-own) is at the end.

**Problem.** A node hosts hundreds to thousands of peers. Each write must be on disk before it is acknowledged, at 150,000 a
second, yet a thousand idle nodes must fit on one machine. Reads come from memory, so the disk is read once, at start.

**Choice.** One Pebble store for the whole node, and one synced batch at a time for all its ensembles. Earlier measurements
compared Pebble, bbolt and a plain log; neither alternative was built again here. Pebble reclaims space by itself, deletes a
peer's keys as one range, and comes with a filesystem that tests can crash. It is tuned for never being read: no filters,
a 1 MB cache, and a deep level 0.

The next three sections are from when commits went through Pebble's own log (up to 11f1f27). [The last](#a-log-of-our-own) says what replaced it.

Batching is what buys the throughput. `go test ./internal/store -run '^$' -bench Commit -benchtime 12s`, 100-byte random values,
on a 32-core VM that was also running other tests, one run each:

| writes a batch | writes/s | p99 commit | slowest |
|---|---|---|---|
| 1 | 4,100 | 0.9 ms | 20 ms |
| 16 | 61,000 | 0.5 ms | 9 ms |
| 256 | 378,000 | 1.2 ms | 7 ms |
| 1,024 | 605,000 | 2.8 ms | 8 ms |
| 256, with `-cpu 2 -benchtime 120s` | 247,000 | 6.9 ms | 52 ms |

Only the last run is long enough for compaction to matter: 48 million writes over 10 million keys.

## Idle cost

`go test ./internal/store -run '^$' -bench Idle -cpu 2`, with `tuning` edited for the first two rows:

| | CPU, µs a second | context switches a second |
|---|---|---|
| Pebble's default scheduler and disk-health checks | 2,391 | 50 |
| without the disk-health checks | 2,401 | 49 |
| also without the scheduler's ticker (chosen) | 44 | 0.8 |

The wrong guess was the disk-health tickers. The cost was the compaction scheduler's 100 ms ticker: 2.4 cores for a thousand
idle nodes. Pebble exports the same scheduler without it, under a name that ends in `ForTest`; the ticker only notices changes to
a limit that is constant here. The whole test process peaked at 24 MB. Memtables start small and grow to 16 MB each once
that much has been written. Preallocation of logs is off, since it would take 18 MB of disk for an empty store.

## Pebble alone opens a damaged store without a word

`TestDamageIsHarmlessOrReported` removes, cuts and flips a bit in every file of a killed store. Of 411 injuries that matter,
Pebble by itself reported 290. The other 121 (79 to the log, 42 to the manifest) opened cleanly with commits missing, because
they look like a write that a crash cut short. So every batch now carries a tally, and a small unsynced file witnesses the last
durable commit (now `recover.go`, where the log's record numbers are the tally). All 411 are now `ErrCorrupt`, for one more write and no more syncs for each commit.

Two limits remain. After a power cut the witness may be behind, so damage to the last few commits can pass for the cut; the
protocol already distrusts a restarted peer's disk. And the check runs after Pebble has opened the store, by which time
it may have deleted tables that a damaged manifest no longer names. That second limit has since gone: a start opens Pebble only for reading until it has checked it.

## A failed sync

Pebble exits, panics or retries, depending on which file failed. A retried sync can succeed after the kernel has dropped the
data. So the goroutine that meets a failure is halted, and every call returns that first error (`fuse.go`).

## A log of our own

Since 1879905 a commit is one record in one of two reused log files, because a sync that changes no metadata is cheaper. A full log
is sorted and given to Pebble as one table, so Pebble's log and memtables are unused. Since 2b210d6 checkpoints and compactions work
in slices, and Pebble compacts only to reclaim space. [docs/architecture.md](../docs/architecture.md#the-disk) has the outline.

## A log of our own

**Problem.** Pebble puts every write into a sorted memtable, and compacts to keep reads fast. This store is never read, yet that took 45% of a
node's CPU under writes alone, and each commit passed through two more goroutines.

**The sync itself.** Five writers, 1,500 bytes a commit, two runs of a small program on a loaded machine:

| | p50, µs | CPU, µs |
|---|---|---|
| a growing file | 816, 821 | 143, 151 |
| a file written before | 595, 583 | 102, 104 |
| that, with direct I/O (chosen) | 472, 489 | 83, 94 |
| direct I/O with `O_DSYNC` instead of `fdatasync` | 635, 732 | 117, 111 |

**Options.** No Pebble at all, with checkpoints written from memory, would be cheapest, but we would own compaction and its crash safety. We
did not build that. Chosen (1879905): two logs of 8 MB, used in turn. A full one is sorted, reduced to the last change of each key, and handed to
Pebble as one finished table. Commits are numbered, which replaces the tally; the witness stays. Logs grow only when used, so a thousand idle
nodes preallocate nothing. [hot-path.md](hot-path.md) has the comparison, and the pacing that followed.

The price is about 500 lines, and a start that must checkpoint what the logs hold.
