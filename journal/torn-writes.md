# Torn writes, and commits that cannot be read back

**Problem.** An independent review zeroed the log's last 4 KiB block after a power cut. The store opened without complaint, and without 30
acknowledged commits: each commit had rewritten that block. We had listed this as an assumption about disks. But a power cut strikes every
replica at once, so no majority makes up for it. The review also committed a batch of over 4 GiB, which reopened as corrupt.

**The class.** We listed every write, and asked which of them touch a block that holds something acknowledged.

| Write | Before | Now |
|---|---|---|
| The log's tail | rewritten in place | never |
| Pebble's manifest, its list of tables | appended to, which rewrites its last block. The review had not found this one. | replaced whole, by a rename |
| Reuse of a log, tables, the identity file | after the checkpoint; new files; a rename | the same |
| The witness, which counts the commits | in place, but a torn one says nothing | the same, and synced about once a second |

**Options for the log.** Only the last was built.

- *Start every commit on a new block.* It is the simplest. But a log of 8 MiB would hold 2,048 small commits, so a quiet node would make a
  checkpoint every second or so, and a node with [no room for checkpoints](full-disk.md) could take only that many deletes.
- *Write the tail to a second place too.* That is two writes for a commit.
- *Write the last frame, with the new commit added, to another block* (chosen). It is one write, and the log stays dense. A start then has to
  look at every block, and not stop at the first bad one. That turned out to be a gain: any whole frame beyond a gap proves damage.

`go test ./internal/store -run '^$' -bench 'Commit/^(1|16|256)$' -benchtime 5s -cpu 4`, three alternating runs, on a machine so busy that
they show only that there is no large loss:

| Writes in a batch | before (af427d5), thousand writes/s | after |
|---|---|---|
| 1 | 2.0 (0.9–3.2) | 3.0 (1.2–3.1) |
| 16 | 27 (11–53) | 41 (34–47) |
| 256 | 347 (272–393) | 440 (277–461) |

**Sizes.** `Commit` refuses a batch of over 1 GiB, a key of over 64 KiB or a value of over 64 MiB before it writes any of it, and the node stops.
Nothing that a node saves comes near these. `TUTTI_TEST_LARGE=1 go test ./internal/store -run CanBeReadBack` takes a batch of 961 MiB
through the log, a checkpoint and a compaction.

**A trap.** A write that finds no room may still leave a whole frame, if it is the zeroes after it that did not fit. The commit is then made
again, perhaps in the other log. The first design of recovery would have called that corruption. It now accepts frames that overlap.

**What remained.** Damage to the newest frames, in the second before a power cut, could not be told from a torn write without a second sync for each commit. [Each now has one.](l23-the-end-of-the-log.md)
