# F10: an export took half a pool from a closed prefix

An independent test found it. A backup was taken during the import of show A, and show B had one claim on A's pool. B's export had that pool with a fifth of its claims, and the rest were sold again.

**Cause.** The export compared the unfinished jobs only with its own prefix, although it also writes pools and claims outside that.

**Fix.** It checks each key that it writes, and each claim's pool, against the backup's closures. Those include the [pools that an import has made](f11-a-pool-with-an-old-capacity.md). A shared pool of which the job has written no claim yet is as it was before the job, and may be exported.

**Test.** `e2e.TestNoExportHasAPartOfAPoolThatAJobHasHalfDone`.

**Cost.** The refusal may come after some lines have been written. The file then has no last line, so no import takes it.
