# L23: damage to the end of the log passed for a torn write

**How it showed.** It was admitted with the work on [torn writes](torn-writes.md), to save a sync. The witness, which has the number of the last write, was synced once a second. So a start opened without complaint if all of these held:
the power failed within a second of a commit, or tore the witness; that commit's frame was damaged; and so was every frame after it.

**What it could lose.** A power cut also takes the runtime directory's token, so the node's peers came back unproven, and the disk counted as an old one. A minority of those loses nothing. But a damaged disk is refused, and with most refused an ensemble stops,
whereas with most old it goes on without the write. One power cut strikes every node, and a write is on only three disks when it is acknowledged. With `--resume-after`, two such disks were too many. And nobody was told that the disk was bad.

**The cause.** One file cannot tell a last frame that was torn from one that was acknowledged and then damaged. The bytes are the same.

**The fix.** No commit ends before a second file, `ECHO`, knows of it.

| Design | Time for a commit of 1 write, µs | Of 256 writes |
|---|---|---|
| Before | 243, 249, 275 | 291, 297, 277 |
| A receipt, synced after the frame | 510, 538, 456 | 547, 573, 509 |
| **A copy of the frame, synced at the same time** | 309, 306, 342 | 385, 390, 399 |

That is `go test ./internal/store -run '^$' -bench 'Commit/^(1|256)$'`, in turn, on four cores and the ext4 of a busy virtual machine.

A number that is synced at the same time would not do, since it says only that the write was begun. A copy does: a start that finds it whole puts it back in the log, whichever befell the frame. With receipts alone every answer would wait for two syncs, which would halve the slowest disk on which an election succeeds.
So frames of up to 256 KiB are copied. Larger ones get a receipt, so that the file stays small and large writes are not doubled. Both designs are thus in `store/echo.go`, and the second row was measured by taking its other branch always.
The file has two slots, so that a power cut cannot tear the echo of the commit before.

Release 0.3.0 ignores the file, and an echo that the log has passed says nothing. So no format changes, and clusters at version 1 are protected too.

**The test.** `store.TestNoAcknowledgedCommitGoesMissingInSilence`, with the planted bugs `echo-unheard`, `echo-without-receipt` and `echo-in-place`.

**The cost.** A quarter to a third more time for a small commit, twice its bytes and twice the syncs. A large commit waits for one more sync. The file takes 512 KiB and a descriptor.

**What remains.** If the frame and its echo are both lost within a second of a power cut, the disk is exactly what it was before that commit. No design can tell that from an old disk, which the protocol allows for.

Nor can the protocol tell that too many disks are old. Say that a write was confirmed by peers A, B and C, that A's disk goes back to just before it, and that those of B and C are destroyed. A, D and E then hold exactly what they would if the write had never reached A, and so was never confirmed. In that history only two disks of five are bad, so the ensemble must serve once those are declared lost. It therefore serves in both.
