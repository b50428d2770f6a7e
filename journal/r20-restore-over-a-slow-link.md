# R20: over a slow link a restore never finished

**How it showed.** An independent tester slowed the operator's link to 3 Mbit/s with 4 KB values, and to 10 Mbit/s with 1 MB values. The backup worked. The restore failed after 65 to 80 s, four times of four, and advised running it again. Nothing was lost.

**Cause.** A restore sent 32 batches at once, whatever the link. They shared it, so each took long enough for its leader to be taken for frozen. It was then thrown away and sent again, until the restore gave up.

**Fix.** The bytes on their way are kept to about what the link carries in a second (`backup.window`). The window starts at one batch, doubles with each round of batches that take under a second, and halves with each round that takes longer.
Nothing has changed in the nodes, so the guard of [W19](w19-late-batch-of-a-restore.md) is as it was. Counting an upload's progress would not have been enough, since a node allows 30 s for reading a request.

**Test.** `backup.TestALoadSendsNoMoreAtOnceThanItsLinkCarries` fails without the fix. In one run each of the tester's two cases, the restore finished at the first try, in 64 s and 47 s. Their backups took 46 s and 55 s.

**Cost.** None was seen over loopback: 95 MiB took 2.3 to 2.7 s, and 2.7 to 3.6 s before, in three runs each. Nodes that take over a second to commit get one full batch at a time, and a frozen leader can hold up the batches of others until it is replaced.
One batch must still cross the link in 24 s, which for the largest values takes about 0.6 Mbit/s.
