# L83: with no ballast at all, overwrites took the room for elections

**How it showed.** A review of the history found that `store.TestRoomKeepsUpWithADiskThatFillsWhileTheKeeperIsBusy` had lost its case without ballast when the store was rewritten. Put back, that case failed.

**The cause.** A store whose snapshot had no room counted as exhausted only while more than one and a half segments were left. With less than that it could pass for having room for overwrites again.

**The fix.** Such a store is now at least exhausted. The planted bug is `stuck-takes-overwrites`. [T6](t06-room-lags-behind-the-disk.md) was a failure of the earlier store, so this cannot have been its cause.

**The cost.** None known.
