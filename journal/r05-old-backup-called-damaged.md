# R5: a whole backup of an earlier release was called damaged

**How it showed.** `tutti restore --check` called a perfect backup of commit af427d5 damaged (earlier measurements). By reading, a data directory with another layout, or with a record that
cannot be read, made the node exit with status 1, so that a service manager would start it again for ever.

**Cause.** The digest that ends each stream was changed without a new format number. The server turned only some of the refusals of its store into exit status 78.

**Fix.** The entries themselves never changed, so such a backup is now read. The digest guards the way from the leader, and is still checked when a file is saved. After that the manifest's SHA-256
covers every byte. Another layout, another format of the store and unreadable records all exit with 78.

**Tests.** `backup.TestABackupOfAnEarlierReleaseIsRead` and `server.TestRecordsThatCannotBeReadAreRefusedForGood`. `backup.TestAnyDamageIsRefused` passes unchanged.

**What remains.** The review also read that the disk's layout once changed without a new version. A number raised now would not tell those past releases apart, so that is left.

**Cost.** None. Nothing else was tried.
