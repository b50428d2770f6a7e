# W20: two containers shared a token, and an old disk voted

**How it showed.** One independent check suspected it from the code, and another showed it. Two nodes ran in containers that shared `/dev/shm`. Each had a runtime directory of its own, on a disk, at the same path.
One node's data was rolled back, and the other's restart marked its peers as proven. With that one old disk, 20 confirmed seats were sold again, in three runs of three. 47501fc has the same code.

**Cause.** If the runtime directory is on a disk, [the token](restarts.md#a-runtime-directory-that-is-on-a-disk) is kept in `/dev/shm`. Its name there came from the directory's path alone, and the directory's lock does not cover it.

**Fix.** The name now comes from the node's id too.

A random name, or one from the directory's inode, would also tell the two apart. But a node could then come to have two tokens, and a rollback of its directory would lead to the old one, which vouches for the old disk.

**Test.** `server.TestNodesWithTheSamePathDoNotShareAToken` fails without the fix. The check's script passes with it.

**Cost.** At the upgrade from 47501fc, such a node does not find its old token, and starts as after a reboot. A node that is wiped leaves a few kilobytes in `/dev/shm` until the next reboot.
