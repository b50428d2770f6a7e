# Backup and restore

## Capturing an ensemble without stopping it

A backup of an ensemble must be one instant, and everything in it committed. A leader's table runs ahead of its commits, and
every request to the ensemble waits while its lock is held.

| Under the lock, for a million keys | Time | Memory |
|---|---|---|
| collect the entries, which point into the table | 81 to 85 ms | 64 MB |
| **copy the pages' headers, and mark the pages shared** | 0.23 to 0.26 ms | 0.9 MB |

`go test ./internal/kv -run - -bench Snapshot -benchmem -count 3` still runs both. A page's records are never overwritten, so a
shared page has only to copy its slots before its next change. At worst, a snapshot keeps one old copy of the ensemble alive; a
node holds eight at most, and drops one whose reader stops for 30 s. `SCAN` was ruled out unmeasured: it could catch half a hold.

The snapshot is an ordinary `kv.Op` that has read everything. So it gets the lease check and the wait for commits from the code
that serves every read, and adds no rule to the protocol. If the leader fails, that ensemble starts again at the next.

Measured with `tutti dev --ensembles 1`, a million keys (44 MiB), and a 5 s `tutti bench` on that same ensemble. The machine's 32
cores were oversubscribed by other work, so the tails are noisy. Two runs of each:

| | holds p99 | holds max | reads p99 |
|---|---|---|---|
| no backup | 9.0, 10.9 ms | 21, 32 ms | 4.6, 4.4 ms |
| four backups in a row | 19.2, 14.5 ms | 28, 32 ms | 9.6, 7.9 ms |

Nothing stalled, but p99 rose by a third or more, and up to twice. A backup is not throttled. Each took 0.19 to 0.22 s, in a
process of 21 MiB. `tutti dev --restore` of it took 3.2 s into one ensemble and 3.9 s into 4,096, starting the nodes included.

## Versions that nobody has used

Versions are fencing tokens, so a restored cluster must start above the old one's. The old cluster is gone and cannot be asked.
At first a generation was a 10-bit counter in the top of the seq, and a restore was to use the backup's plus one.

| Generation of the new cluster | Fails when |
|---|---|
| the backup's, plus one | the old cluster gave up data after the backup, and so took that number itself |
| the backup's, plus a margin | the same backup is restored twice |
| a counter kept beside the backup | the backup is copied or read-only; or Tuesday's is restored, found bad, and then Monday's |
| **the Unix second** | a clock is wrong |

Only time is shared by clusters that never meet. A generation is now 32 bits of seconds, and its first seq is that times 2^21. No
ensemble makes two million writes a second, so seqs never overtake the clock, and they stay below 2^53 until 2106. Giving up data
had to change to the same rule, or it would jump ahead of a later restore. This also ended the limit of 1,023 generations.

The price is trust in a clock at those two rare moments. It was one machine's at first, and is now [most of the fleet's](time-of-day.md). A restore refuses a clock that is before the backup or its versions, but
cannot notice one that is slow by less than that, nor an earlier restore by a clock that was fast. A cluster that began with
`init` counts from zero, so its first restore or loss is safe with any plausible clock.

Restored keys get new versions too. With their old ones, a fan whose hold was released after the backup could confirm it.

## No half-restored store

A store with half its keys shows sold seats as free. So does an empty one, which is why a restore does not load a cluster that
`init` has made: it creates the cluster, and the genesis carries the backup's id as "restoring". Every node therefore refuses
clients from its first moment, through restarts too, until the root clears the mark. A batch is refused unless its leader still
has the mark, and skips keys that are present; so running the command again finishes an interrupted restore.

## Checks

The leader sends its table's running digest after the keys, which checks the whole way from its memory and shows a stream that was
cut short. The manifest adds a SHA-256 of each file and of itself, and is written last. One file for each ensemble makes a retry
trivial, but wastes blocks: 0.9 MiB of keys in 4,096 ensembles took 11 MB on disk, and 1.4 s.
