# A rolling snapshot in place of checkpoints

## The problem

Every 8 MB of log was sorted and handed to Pebble, and compactions read it all back to reclaim space. Nobody read that
database while the node ran, since all the keys are in memory. In earlier measurements this was 12.5 of the 60 µs that five
copies of a write cost, and half of the slowest holds met a checkpoint.

## The options

**Snapshot files beside a log.** Freeze a partition at a batch boundary, write it to a file of its own in the background, and reuse the
segments that every partition has passed. This was the first plan, and was not built, for these reasons:

- It is a second stream of writes and syncs, which competes with commits and needs pacing, jitter between nodes, and a list of files.
- A frozen table makes each page that is written meanwhile copy itself.
- A huge ensemble on a full disk needs pieces by hash range, each with a position of its own in the log.
- Files are made and removed all the time, and another program can take their room in between. That was S14.
- The simulator would not run it.

**A snapshot inside the log.** Each batch carries the next slice of a pass over all that the node has. There is one kind of file,
one stream of writes, and nothing to freeze, since memory and the open batch agree between any two events. Work is in proportion
to changes, batch by batch, so there is no start that two nodes could have in step. The simulator runs the same slices, and drops
the same batches. The price is that commits are twice as large, and that slices are encoded under the node's lock, 64 KiB at a time. This was built.

## Why a crash loses nothing

1. Every record states a value outright, or an absence. So after any suffix of the log, a thing has its right value if the suffix has any record of it.
2. The cursor passes every place once in a round, and a key's place is its hash. A thing that exists and has had no change for a round was therefore saved by a slice.
   So the batches after commit *c* are enough, as soon as the cursor is a round beyond where *c* left it.
3. A slice goes into the open batch, after the changes that it reflects, so it shows nothing that could be lost without it.
4. Each frame says where the log starts. A segment is written over only after a frame that starts beyond it is durable.
   A start that cannot tell whether that frame was synced copies it first, and not into a segment that only that frame has freed.
5. A batch may span segments. Its parts are synced in turn, and only the last moves the start or the cursor. A replay drops parts that have no end, and an end that has no beginning.
6. As before, no write touches a block with the only copy of a commit, writes are numbered, and a witness has the last number. With rule 4, damage at the start, in the middle and at the end all show.

The migration writes one round beside the old files, and then removes Pebble's marker. Until then every start begins it again, since the old
release may have run in between. It is written as a round, and not as a copy in the order of the keys, so that its segments are freed one by one.
A plain copy would have needed room for all the data twice for the first round too.

## Room

A batch is in memory before it is on disk, so nothing can be reclaimed *ahead* of a batch that does not fit: any slice would show its changes.
The old store could make a commit wait for a checkpoint. This one has to refuse writes in time, so its levels go by the room that will be left once the round is
complete, and a node ticks at once when its level rises.

If the changes of one round are *W*, the log holds the data and *W*. If all of *W* went to one ensemble, it must be copied before any of it is freed, which takes
*W* more. So the allowance for *W* is a third of the spare room, and the ballast holds the copies.

The ballast used to be empty files that were removed to make room. Now it is the log's own spare segments, which are written over in place, so a program that takes every free
byte gets none of them. That closes S14. Giving some up is kept for filesystems that copy on write.
