# F162: a restore from during a replay undid its refunds

An independent test found it. A backup was taken between an import and its `open --prefix`. After the restore the import had to be run again, which sold a refunded seat again, or failed for ever on a hold that had been paid.

**Cause.** A restore turned every job that was not over into one that had written nothing yet.

**Fix.** If any ensemble had let the replay in, and no data had been lost since, the restored import is whole. Its stage gets the new cluster's generation, so that only a later loss calls for a second import.

One route stays open. After a loss of data the import is not whole, so a restore from then has it write every key again. How far each ensemble had got cannot be carried into a cluster with another number of ensembles. `bulk.TestKnownF162ABackupFromAfterALossInAReplayUndoesItsRefunds` shows it.

**Tests.** `bulk.TestAfterARestoreNoImportIsWrittenOverItsReplay` takes a backup after each order. See also `bulk.TestARestoreTakesNoImportForWholeThatHasLostDataSince`.

**Cost.** None.
