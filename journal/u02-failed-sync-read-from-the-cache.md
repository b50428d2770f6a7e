# U2: a commit whose sync had failed was read back from the cache

**How it showed.** An independent review suspected it, by reading. It is real: on a disk in memory that treats a failed sync as Linux does, a restart
found the commit, and the next power cut took it away in silence. We have not shown it on a real device.

**The cause.** After a failed sync Linux keeps the blocks in its cache, but marks them clean. The node stops, as it should. The next start read the frame from the cache and
synced the file, which succeeded and wrote nothing. The node then answered for that commit, and with a runtime directory it did so as a proven peer.
Direct I/O usually keeps the frame out of the cache, but not every filesystem honours it.

**The fix.** The witness gets a commit's number only after its sync has succeeded. If it lacks the last commit, a start writes that frame again and syncs it (`Store.writeAgain`).
The frame may be the only copy of an acknowledged commit, so the second copy goes to unused blocks. It takes what the log has set aside, and then ballast. If neither is left, the start is refused, and says how much room to free.

The first version wrote the frame in place when there was no room, and a second power cut during that write lost an acknowledged commit. It also asked for more room than the copy needs, and did not use the ballast.
An independent review found that taking over the ballast before the first try could use up the free room, in a directory that had been copied. That now comes second.

**The test.** `store.TestACommitWhoseSyncFailedIsNotTrustedFromTheCache`, whose four cases all fail without the fix. `store.TestASecondPowerCutOnAFullDiskTearsNoCommit` fails with the first version in three of its cases, and catches the planted bug `last-frame-rewritten-in-place`.

**What we did not choose.** Erasing the frame when the sync fails does nothing if the process dies first. Dropping the file from the cache is only advice, which the same filesystems may ignore.
Reserving room for a copy with every commit would double what a commit needs on a full disk, and could keep out the delete that would make room.

**The cost.** One more write and sync at a start that follows a power cut or a failed sync. Such a start is refused while the disk, the log and the ballast all lack room for one frame. Nothing is lost by that.
The witness is synced within a second, so a power cut leads to this only in the second after a commit.
