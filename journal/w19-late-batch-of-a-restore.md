# W19: a late batch of a restore brought back deleted keys

**How it showed.** One independent check suspected it from the code, and another showed it. A proxy held up a restore's batches to one node, which was then cut off. The restore finished through other leaders, and clients deleted its keys.
Three of the root's peers were killed, and the node came back. It was elected before gossip had told it that the restore was over, and took the old batches. In six runs of eight, 1 to 29 deleted keys were back. 47501fc has the same code.

**Cause.** A leader took a batch if its own metadata said "restoring". That shows that it has served no client itself, but says nothing of the leaders before it.

**Fix.** A leader takes batches only in an epoch in which it has caught up with the root (`admin.importOp`). It notes its epoch, asks the root for a decision that changes nothing, and waits until its metadata has all that the root had by then.
If that still says "restoring", no earlier leader has served a client. This one serves none until its metadata changes, and a later one's writes come after all that this epoch commits.

A mark in each ensemble would do too, but would be a key that every scan, count and backup had to hide.

**Test.** `operate.TestALeaderThatHasNotHeardOfTheEndOfARestoreTakesNoBatch` fails without the fix. The check's script passed three runs of three with it. The simulator has no restores, so this is tested on real processes only.

**Cost.** A restore now needs the root to be serving while it loads, and makes one more call to it for each ensemble. Nodes send the root a new verb, `catch-up`.
