# W9: two backups into one directory both said "Saved"

**How it showed.** Two backups were started together into one directory, as one scheduled job on two hosts would. Both said "Saved", and up to 42 of 100
results could not be restored (earlier measurements). By reading, a power cut could also take away a backup whose parent directories were new.

**Cause.** The directory was checked to be empty, but not claimed, and files were opened so as to overwrite. Only its nearest parent was synced.

**Fix.** A backup first creates the file `unfinished`, which only one can, and then checks that there is nothing else. That file becomes the manifest, by a rename, at the end. No file
that exists is ever opened for writing. New directories are made by `durable.MakeDir`, which syncs each parent. That does not cover parents that another program has just made, as with `mkdir -p`, so every directory on the way is synced again at the end. A claim does not stop a job that begins by deleting the
directory, so the backup is also read back in full before "Saved" is printed.

An independent review broke the first version: a backup whose directory had been deleted and used again removed its empty or failed files by name, and so deleted its successor's.
A name is now removed or renamed only if it is still that of the open file.

**Tests.** `backup.TestABackupThatFailsRemovesNoFileOfItsSuccessor`, `backup.TestOnlyOneBackupIsSavedToADirectory` and `backup.TestABackupThatLosesAFileMeanwhileIsNotSaved`. `backup.TestEveryNameOnTheWayToABackupIsSynced` notes which names each sync has covered; it cuts no real power.

**Rejected on paper.** Claiming by `mkdir` alone would refuse an empty directory that the operator has prepared, such as a mount point.

**Cost.** A backup is read once more, usually from the cache. One that fails leaves `unfinished` behind, so its directory must be deleted before it is used again, as the documents already said.
