# A full disk

**Problem.** An independent review filled the disks of five nodes at default settings. All five died in a compaction, with the disks two-thirds
full, and none could start again. With every key deleted, the store kept 300 MB and went on refusing growth. Our own test had only raised
`--disk-reserve`; it had never filled a disk. There were four causes: a compaction rewrote everything before it freed anything, deletes never
started one, a start had to write, and any failed write was final.

## Who compacts

Both were built. `go test ./internal/store -run '^$' -bench Churn -benchtime 1x -cpu 4` writes 2 million keys of 200 bytes, overwrites three times
as many, and deletes them all, on a disk that says it has 1 GiB. Three runs each, at the same time, on tmpfs and a shared machine:

| | CPU, s | Most space, MiB | 10 s after the deletes, MiB |
|---|---|---|---|
| Pebble's own, at its defaults (146cb05, with `TUTTI_PEBBLE_COMPACTS=1`) | 74 (74–75) | 653 (638–668) | 94 (65–112) |
| Steps of our own (chosen) | 43 (43–43) | 696 (683–721) | 100 (89–147) |

We expected Pebble to need more space and to keep it longer. It did neither. It lost on CPU, by 1.7 times, and on control: nothing bounds
what one of its compactions needs, and it cannot be told that the disk is nearly full. On the disks of 16 and 32 MiB in `room_test.go` it
failed all four tests, three of them for want of room, though we did not tune it for that.

A step copies the live keys of one range to a table of 8 MiB, and Pebble swaps that in for the range (`IngestAndExcise`). The store writes every
table itself, so a want of room is an ordinary error: remove the file, and try later. Pebble writes only its manifest, and that waits for room.

## What is held back

- **Free space.** Growth stops at 256 MiB or a quarter of the data. A fixed reserve would do for safety, but each compaction rewrites all the
  data to win back at most the reserve, so overwrites would get slower the larger the disk. That is reasoning, not a measurement.
- **Ballast**, of 160 MiB (96 at first) and the size of the checkpoints not yet compacted, for when another program takes the rest. **The logs** are allocated ahead.
  Both are in proportion to a small store: about 4 MiB in all for an empty one.
- **A start needs nothing.** Pebble is opened for reading, and the logs are laid over it in memory.

Ballast alone is not enough, because a program that keeps writing takes that too. Reads need a leader, and an election needs a commit. So writes
are refused in stages, and the end of the log is kept for elections.

## Only some disks fill

Refusing growth as soon as any peer is full would let one node stop a sale. Following regardless fills that node's disk with live keys, after which it
cannot even take the deletes. Dropping out as soon as it is full would leave a cluster that fills evenly with three current copies of five. So a full
follower goes on a little further, and then sits growth out. The tests on real filesystems failed six times before this held:

1. A repair keeps both values of a key until it ends, and the follower repaired all its ensembles at once. It now takes them in turn, and lets less wait for the disk.
2. We counted new checkpoints as space that would come back. When they held new keys, it did not. Only free space counts now.
3. A burst grew the log into the room that the compaction needed. The log is now shorter on an overfull disk, and a checkpoint waits for the
   compaction if both would not fit.
4. With no room anywhere, a restart of all five left half the ensembles down: one node had used up its log, and after a power cut every peer must vote.
   We did not trace that run. But every election begins with urgent seals, and a peer that was behind took those for a sign that it was needed; a
   simulator script shows it copying. It now waits for the urgency to last, and lets others stand first.
5. On disks of 64 MiB, confirms were refused and nodes stalled as soon as another program had taken everything. Overwrites were accepted until the log
   was longer than the part allocated to it, so nothing was left. The allocation is now twice as large, and overwrites stop at half of it.
6. In one run of seven, a node could commit nothing after the restart. We did not trace it, but found two ways for that to happen, and closed both. A restarted
   node went on in its full log while the other was empty; and a log whose checkpoint was late outgrew its allocation just before the disk filled.

## Results

`go test ./e2e/fulldisk -v -fs FS -mib N`, with five nodes on four shared cores. After each way of filling, the test overwrites keys, confirms
holds, kills and restarts all five, reads every key, and deletes. The target for growing again was 60 s.

| Disks | Growth stops with keys of | Growing again after the deletes | Confirms refused during overwrites |
|---|---|---|---|
| ext4, 64 MiB | 48% of a disk | at once | 0 of 30 |
| tmpfs, 256 MiB, 4,096 ensembles | 67% | within 0.8 s | 0 of 30 |
| ext4, 1 GiB | 62% | at once | 0 of 30 |

These are single runs, from before the last two fixes. "At once" means that the space had come back while the deletes were still going on. The percentage is
that at the first refusal; a little more fits after the next compaction. On the smallest ext4 disks, whose syncs were slow, 40 to 70% of the
overwrites were refused; on the larger ones, none. The review's own script filled disks of 1,500 MiB with 1.2 GB of keys, and no node died.

## The ballast was given away

`TestAnotherProgramFillsEveryDisk` later timed out on one of 14 fresh two-core machines, with a node full and stalled for good. Three copies at once on two cores of a shared machine
failed 6 times of 12, and 5 of 55 with the store logging its figures. Each failure had a node with no room at all; in the one that we traced, it had 13 MiB of ballast one second and no free byte the next.

**The cause.** At the first write that found no room, the store deleted its whole ballast. The other program was still writing, and took it all before it noticed that the disk was full.
With nothing free, deletes cannot be checkpointed, so they free nothing, although that program has stopped. A restart and a change of the ballast's size gave it all up for a moment too.

| Option | Outcome |
|---|---|
| Write tables into the ballast's own blocks (only reasoned about) | The only way that no other program can interfere with. But every file that Pebble deletes would have to be recycled as well. |
| One file, cut by what each write needs | Built, and dropped before it ran. The file needs a length, so every copy of a data directory would carry its zeroes, and the fault injector would damage it instead of real data. |
| **Pieces of up to 2 MiB, given up as each write needs them, and kept through a restart** | Chosen. If the write still fails, somebody has taken the space, and the pause before the next piece doubles. |

**Two wrong guesses.** We first left the ballast at 12 units, a unit being one log's usual checkpoint. The new test then failed once, under a deliberate bug that could not have caused it, with exactly 3 units free:
the largest checkpoint takes 9, and the space for its first try had been taken. The ballast now covers it twice, and the test aims at that moment.

We also stopped replacing an overgrown log while only the ballast was free, since the new file's space could be taken too. `TestTwoDisksOfFiveFill` then failed 2 times of 25, against none of 17 before.
The trace showed a follower that still had "plenty" of room with a whole log awaiting its checkpoint. It took a backlog as large again, and its log kept 14 spare units while the compaction ran out of room.
Now a log is cut in place, which needs no free space, and what the logs are about to write counts against the room to grow.

With all of that, three copies at once on two cores passed `TestAnotherProgramFillsEveryDisk` 105 times of 105, and `TestTwoDisksOfFiveFill` 30 of 30; two copies of the whole package passed 12 of 12.
To repeat it, start `taskset -c 0,1 go test ./e2e/fulldisk -run FillsEveryDisk -count 35` three times. A compaction that cannot finish still uses up what room there is: the margins keep it from starting so late, and nothing else does.

Two tests of the store were wrong, and showed it under load. The new test of the last burst made its own checkpoints without letting the store decide to compact, and so failed 2 times of 15 in a state that a node cannot reach.
`TestTheBallastOutlastsAnotherProgram` failed once in 75, waiting for growth to be refused while the store rightly had 11 MB free: the ballast can exceed the reserve. It now grows until it is refused.

**What remains.** While another program takes every byte that comes free, deletes cannot free anything, and the log and the ballast last only so long. Leaderships move
about while nodes hover at the threshold. A full follower may be unable to catch up on one very large ensemble whose values have all changed, until it is given room.
