# R17: commands kept to a node whose disk had stalled

**How it showed.** An independent check froze the disk of the first node in `--addr`. `tutti remove` then waited for ever for a removal that had finished, and `status` showed the cluster as it had been. Nothing was lost.

**Cause.** Such a node takes in no metadata, but it still answers, and the commands kept to the first node that did.

**Fix.** A node now says in its plan that its disk has stalled, and the command asks another next. In its status it names a sound node that has newer metadata, if there is one, and the command asks that one instead.
A console still shows its own node's metadata, with that node marked "disk stalled".

**Tests.** `admin.TestTheClientLeavesANodeWhoseDiskHasStalled` fails without the fix. `admin.TestOnlyAStalledNodeThatIsBehindSendsTheOperatorOn` checks when a node names another.

**Cost.** The plan and the status each have one more optional field. Through a stalled node, `status` asks twice.
