# W58: `remove` reported nodes that had been kept

**Found by** an independent test of the operator's tools.

**How it showed.** During `tutti remove n5 n6 n7 n8`, somebody kept three of the nodes with `drain --undo`. The command said of all four that their directories could be deleted, and exited 0.

**Cause.** It followed the nodes one after another. An active node that it had never seen leaving was taken for a new machine under the same name, and so for a success.

**Fix.** It follows all the names in every plan, and succeeds only when one plan has no node under any of them. An active node under one of the names is a failure, whoever it is.

Noting the ids would have kept the success where a new machine has taken a name. But the command speaks of names, and a script that deletes "the directory of n5" would then delete the new machine's. So that exception is gone.

**Test.** `operate.TestARemovalOfSeveralNodesFailsIfAnyIsCalledOff`.

**Cost.** `remove` fails if a new node joins under one of the names before it ends.
