# A backup that follows

**Problem.** After the loss of a site, the recovery point was the last backup that somebody had taken. The aim was a [cut](one-instant.md) at least every five seconds,
at a cost that follows the changes, and in bounded space. Plain backups in a row would not do: each took over 4 s with 4,096 ensembles, and they raised the hold p99 from 9.6 to 16.6 ms.

## Finding what has changed

| Option | |
|---|---|
| Subscribe, as a watcher does | A feed has what clients see, and so no saved replies, marks or commits. It also has no instant in common with other feeds. |
| Have leaders list the keys that they write | It adds to every write, needs a bound, and must follow rollbacks and repairs. |
| Send the keys whose versions have risen | It misses deletions, and a key that [a release](across-slots.md) gives its old version back. That is now a planted bug, which the simulator catches. |
| Let the backup send digests, as in a repair | Nodes would keep nothing, and a new leader could carry on. But the backup lacks the cluster's secret, so it could name only whole pages. An ensemble of the brief is one page, and in a sale every cut would be a whole copy. |
| **Keep the last cut's snapshots, and compare them with the next** | A write does nothing new, and the protocol gains no rule. |

Only the last was built. Pages with equal digests are passed over. In the others, a slot that leads to the same record of the same memory is passed over without reading the record.
The leader then checks that the changes add up to the difference between the two tables' digests, so a mistake in all this makes a cut fail, and cannot lose a key.

`go test ./internal/protocol/kv -run '^$' -bench ChangesSince`, once, on a busy machine:

| Keys changed, of a million | 0 | 100 | 10,000 | 120,000 | all |
|---|--:|--:|--:|--:|--:|
| Time to find them, ms | 0.07 | 1.3 | 37 | 87 | 182 |

So a page that has changed costs about 12 µs, and one that has not about 20 ns.

The price has two parts. A node keeps an old copy of the pages that have changed since the last cut, and of two cuts while one is being read. And an ensemble whose leader has changed is sent whole.
So is everything, if the follower was away for the 15 s after which nodes drop a cut. Keeping cuts for longer would keep their memory for a follower that may never return.
A cut and its base share one of the places for backups, and a new cut drops any other for the same directory. Otherwise a follower that was killed would have locked out its own successor.

A plain backup stores the time that a hold has left, and that differs at every cut. So the changes are entries as the leader stores them, with its elapsed clock.
A restore rebuilds each table, eight at a time at most, and treats it as a plain backup treats a leader's. Marks, pools, saved replies and timers therefore have no logic of their own here.

## The directory

A cut is one file, which gets its name after its sync, and one request to each node. A file for each ensemble, as in a plain backup, would be 2,000 syncs a second.
There is no index that a kill could leave wrong: a file's name has its number, its time and its cluster, and its trailer names the cut before it.

Old files can go only once a later cut is whole. The follower makes that from its own files, when the changes have grown to twice the last whole file, or to 300 files.
Asking the nodes would have been less code, but costs them the size of the data. Merging only the cuts that have expired would take less room, but a restore of the *latest* cut would then replay the whole hour.

The retention counts from the last cut, and not from the present, so the cuts of a dead cluster stay. A cluster that gives up data has a new name, and the follower stops.
It would otherwise have recorded the loss as changes, and an hour later deleted the only copy of those sales. It may have been waiting for a cut since before the loss, so the nodes check the name too.

## What it costs

Five nodes with 4,096 ensembles shared 16 cores, and `tutti bench` and the follower had 16 others. The follower wrote to memory, which stood for another machine's disk. Runs with and without it alternated.

| | Without | With a follower |
|---|---|---|
| `--reads 1500000 --writes 60000`: hold p99, ms | 6.6, 5.6, 6.3 | 6.2, 6.0, 7.9 |
| read p99, ms | 3.6, 3.1, 3.2 | 3.4, 3.5, 4.0 |
| the nodes' cores | 9.3, 9.8, 9.8 | 9.6, 9.5, 9.5 |
| `--reads 19200 --writes 800`: hold p99, ms | 1.85, 1.87, 1.81 | 1.95, 1.92, 1.89 |

At the full load, three runs cannot tell the cost from the noise. Every cut came 2.0 s after the last, and took about 6.7 MB, of 16 MB for all keys. The follower used under a tenth of a core on average, and 40 MB.
The sales lasted 15 s, so no run has filled an hour's retention, and none had more than five nodes.

## What went wrong

At 4,000 writes a second on five busy cores, the follower was killed and started again, a node was frozen for 12 s, and another was killed. The first cut after the restart was as small as any.
I had expected the freeze to make the longest gap, but that was 3.4 s. The *thaw* made one of 6.7 s. The node found old requests to reserve it in its sockets, obeyed one, and refused every cut until that ran out.
It did check whether the caller had hung up, but the server had not noticed yet. A plain backup had only ever been slower for it.
A request now names a time on the node's own clock after which it is void. That costs one more round trip, and in two more runs the thaw made no gap.

Freezes that were aimed at the few milliseconds of a cut found more. Each came from a rule that had been good enough for one backup.

| Fault | Cause, and what replaced it | Before | After |
|---|---|--:|--:|
| A cut lacked writes from before its time | It was dated when the last answer came. Now the time is read when the instant is chosen. | 2.06 s missing | none |
| The coordinator froze | The follower waited as long as for any call. It now probes the node meanwhile, and leaves it after a second of silence. | gap of 14.5 s | 3.7 s |
| A node missed a cut | It kept the old base, which took a place. A follower's cuts now share a series, of which a node keeps only the base. | gap of 11.8 s | 3.5 s |

A shorter timeout would not have done for the second, since a healthy coordinator may wait seconds for others. Nor would ending the reservations that the frozen one left, since a node then rests for as long as it was reserved.
So the next cut takes them over, with their deadlines, and handovers wait no longer than before.

A *leader* that froze during a cut still made gaps of over five seconds, for three reasons. Its own sleep counted as time reserved, so it rested for as long again when it woke.
The next try waited a whole second for it, though it led nothing by then. And a pause while clocks were being read left the other readings so old that their windows were refused as too long, or held writes for up to half a lease.
Now a rest begins when the node's step was due and counts at most a second of reservation, a node that leads nothing gets one lease, and old readings are taken again.
In 24 freezes of 0.5 to 6 s, each aimed at a cut, the three longest gaps fell from 5.0, 5.5 and 5.7 s to 4.7 s each. I did not measure the three changes apart.
Those 4.7 s are the 2 s between cuts, 2.1 s of waiting for the frozen leader's answer, and one more try. They grow by about four times any rise in `--lease`.

A series was at first drawn by each process, so a follower that restarted without its base held two places for 15 s. It now lives in the directory's lock file.
Damage to a file was found only by the next fold, up to ten minutes later. Between folds the follower now reads its chain again, at 8 MB/s on average. That may be served from the page cache, so it is no test of the disk.

An audit set all clocks two hours ahead for 12 s, and the follower deleted its whole history, since it compared stamps with the latest. Now a cut's age is the sum of the gaps after it, each counted as 0 to 5 s.
That needs no state, and also keeps the hour before a long outage. Its price is more room if cuts are always over 5 s apart. After a step back, `--at` chose a cut with later data.
Nothing in the directory says which side of a step was right, so it now refuses a time that the clocks passed twice, and names a cut from each side. The same audit found that a plain backup was still dated when its last answer came.

An idle ensemble with holds still sends its clock, in 25 bytes, so an idle cut of 4,096 takes 103 kB. Without it a restored hold would get back the time since its ensemble's last change. I had left that out of the room to allow.
