# X12, X14 and three small faults of a start

A review found the first two by reading, and independent tests of disks and upgrades saw the others once each.

| What was wrong | The cause | The fix | The test |
|---|---|---|---|
| X12: `ENOLCK`, or a dying process that held the lock for over 2 s, gave status 78, after which the unit never restarts. | Every error of the lock but a `PathError` was taken for a lasting rival. | Only `EAGAIN` and `EACCES` mean a rival, and no failure to lock is a refusal. | `store.TestOnlyALockThatIsHeldMeansInUse`, `server.TestWrongDirectoriesAreRefused` |
| X14: off Linux, the ballast was counted and did not exist. | Pebble's `Preallocate` does nothing there, and returns nil. | The store treats those systems as unable to allocate ahead. | `store.TestRoomThatIsSaidToBeAllocatedIsOnTheDisk`, with a stand-in. `store.TestAStoreWorksWithoutBallast` covers what follows. |
| A block that the disk could not read gave status 1. | Every error number was blamed on the system. | `EIO` or `EBADMSG` from a read is damage. | `store.TestABlockThatCannotBeReadIsDamage` |
| One failed `statfs` made the next start exit with 78. | The runtime directory was taken for a disk, so its token became a link, which the next start would not follow. | The start fails with status 1, and changes nothing. | `server.TestAnUnknownFilesystemIsNotTakenForADisk` |
| After a kill during a conversion, 0.2.0 called a sound directory damaged. | The identity's format was raised after the old store had been taken away. | It is raised just before. | `store.TestTheOldStoreStaysUntilItsOwnerHasNotedTheConversion` |

**The cost.** A second node that is started on a directory in use is now restarted by its unit, and fails each time.
