# F168: a job that 0.5.0 had left could not always be finished

An independent test found it. A CSV file's title was refused after the upgrade, and without that line it counted as another file. And a restore of a backup from during a job could not be opened at cluster version 3.

**Cause.** A file's digest covers its line numbers, and the error said to remove the line. `tutti open` mended every job, by orders that need version 4.

**Fix.** The error says to leave the line empty. The digest cannot change, since 0.5.0 has stored it. A half-done job that has closed every ensemble, and has no command of this release, needs no mending, so `open` passes it.

After a loss of data at version 3 that has left a job open in some ensembles, `open` still needs `tutti upgrade finalize`. The mending has to note its command and generation, which the old form cannot hold. The changelog says to finish jobs before the upgrade, and `bulk.TestKnownF168MendingAJobAfterALossNeedsClusterVersion4` shows the rest.

**Test.** `bulk.TestARestoredJobNeedsNoMending`.

**Cost.** None.
