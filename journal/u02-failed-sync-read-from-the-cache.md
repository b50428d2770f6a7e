# U2: a commit whose sync had failed was read back from the cache

**How it showed.** An independent review suspected it, by reading. It is real: on a disk in memory that treats a failed sync as Linux does, a restart
found the commit, and the next power cut took it away in silence. We have not shown it on a real device.

**The cause.** After a failed sync Linux keeps the blocks in its cache, but marks them clean. The node stops, as it should. The next start read the frame from the cache and
synced the file, which succeeded and wrote nothing. The node then answered for that commit, and with a runtime directory it did so as a proven peer.
Direct I/O usually keeps the frame out of the cache, but not every filesystem honours it.

**The fix.** The witness gets a commit's number only after its sync has succeeded. If it lacks the last commit, a start writes that frame again and syncs it (`Store.writeAgain`).
The frame may be the only copy of an acknowledged commit, so the second copy goes to unused blocks. Only if the log has no room for that is it written in place.

**The test.** `store.TestACommitWhoseSyncFailedIsNotTrustedFromTheCache`, whose four cases all fail without the fix.

**What we did not choose.** Erasing the frame when the sync fails does nothing if the process dies first. Dropping the file from the cache is only advice, which the same filesystems may ignore.

**The cost.** One more write and sync at a start that follows a power cut or a failed sync. If the log is full too, a second power cut during that one write can tear the last frame.
A filesystem that copies on write, and has no free block at all, refuses such a start until it has one.
