# W8: "Restored." covered a damaged key

**How it showed.** Two bytes of a backup changed between the check and the load, as on a failing disk. The restore failed, and said to run it again with
another copy. That run said "Restored.", but a seat had the wrong owner, and there was a key that had never existed (earlier measurements).

**Cause.** The load sent entries as it read them, and reached the file's checksum only at its end. An import skips keys that are present, so the second run repaired nothing.

**Fix.** The check notes the SHA-256 of every 256 KiB of each file. The load passes on no byte of a block until it has found the same hash. So whatever a
cluster has imported is the backup's, and running the restore again is safe.

Reading for other ways to a false "Restored." found one. If data was given up in the middle of a restore, that restore went on, and finished without the keys that it had
already sent. `recover --accept-data-loss` is now refused during a restore, and says to start afresh from the backup.

An independent review found another. With a node of another cluster in `--addr`, the restore's last step could go there, where it counted as done already. Every operator's command now keeps to the
first cluster that answers it, and nodes refuse calls that are meant for another.

**Tests.** `operate.TestACommandStaysWithTheClusterThatItBeganWith`, `backup.TestNothingIsLoadedFromAFileThatHasChangedSinceItWasChecked` and `root.TestNoDataIsGivenUpUnderARestore`.

**Rejected on paper.** Letting an import overwrite would not remove a key whose name was damaged. Reading each file whole before sending it takes as much memory as the largest ensemble.

**Cost.** Each reading hashes the data once more, and the command keeps 32 bytes for each block. The format is unchanged.
