# F162: a restore from during a replay undid its refunds

An independent test found it. A backup was taken between an import and its `open --prefix`. After the restore the import had to be run again, which sold a refunded seat again, or failed for ever on a hold that had been paid.

**Cause.** A restore turned every job that was not over into one that had written nothing yet.

**Fix.** If any ensemble had let the replay in, and no data had been lost since, the restored import is whole. Its stage gets the new cluster's generation, so that only a later loss calls for a second import.

That left a route open. After a loss of data the import is not whole, so a restore from then had it write every key again. An ensemble's count of written items cannot be carried into a cluster with another number of ensembles, so we first gave up. But slots can be. An ensemble now notes its slots as *written* when it lets the replay in, a restore shares those out, and no run writes there again. That also closed a route that nobody had reported: a loss of data after the restore, which had set every count to zero.

**Tests.** `bulk.TestAfterARestoreNoImportIsWrittenOverItsReplay` takes a backup after each order, and `bulk.TestNoMixOfLossesAndRestoresHasAnImportWrittenOverItsReplay` has ten histories. See also `bulk.TestARestoreTakesNoImportForWholeThatHasLostDataSince`.

**Cost.** A few bytes in a closure of cluster version 4.
