# W34: a restore onto nodes of 0.2 dropped every hold

**Found by** an independent test of upgrades.

**How it showed.** The command of 0.3 restored a backup onto empty nodes of 0.2, and said "Restored" and "closed". The nodes took every duration for a date that had passed, and cannot close a cluster. All 100 held seats were sold again.

**Cause.** A request says which cluster version it needs, and leaves the check to the node. Nodes from before cluster versions ignore that field. `init`, `status` and `recover` were as blind.

**Fix.** Every command chooses its node in one place, which now refuses such a node before it sends anything.

An empty node of 0.2 answers every documented call just as one of 0.3 does, so a new field could not tell them apart, and nodes of 0.3 must go on working. But 0.3 added the path of cuts. A GET of it is answered
with 405 by every node that has cluster versions, and with 404 by the others. Later releases need no such check, since they keep the meaning of every field, and a backup checks the cluster's version.

**Test.** `admin.TestNoCommandActsOnANodeFromBeforeClusterVersions`.

**Cost.** One more request and one more connection, the first time that a command uses a node. To look at a cluster of 0.2, use its own release's command.
