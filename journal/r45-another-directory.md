# R45: `status` said to start a node that was running

**Found by** an independent test. A node had been started on another data directory, and the remedy was only "Start n3".

**Cause.** Such a node does not answer as the member, so it looked just like a dead one.

**Fix.** When something is unavailable, the command asks `/healthz` at the address of each silent member, without the cluster's name. If a node answers, the remedy begins with that, and says to check its `--data` and its volume.
It is only advice: nothing that gives leave to stop or give up a node goes by it. The console does not show it.

**Test.** `admin.TestStatusSaysThatAMissedNodeRunsOnAnotherDirectory`.

**Cost.** During an outage, `status` takes about a second longer if a machine is silent.
