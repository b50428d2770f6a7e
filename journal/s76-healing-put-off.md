# Each change of the root's leader put healing off

**Found by** a review, as a lead. The simulator then showed it.

**How it showed.** With `--heal-after` at 30 s and a new leader of the root every 10 s, a dead node still had all its peers after 40 s. At the default, one change in every ten minutes would leave its ensembles a peer short for good.

**Cause.** The wait was a timer of the leader's term, and the metadata says only that a node is down, not since when.

**Fix.** Every node notes, on its own monotonic clock, when it first saw each record that says down (`root/downtimes.go`). A new leader goes by that, once it has itself listened for the node for 20 leases.
The note belongs to one revision of the record, because gossip may skip a revision in which the node was up.

We did not put a time in the record. That needs a new stored form, so it would not help at cluster version 1, and it needs the time of day, which a node may not know.

**Tests.** `sim.TestChangesOfTheRootsLeaderDoNotPutOffHealing` and `sim.TestANewLeaderOfTheRootDoesNotHealEarlyForAReturnThatItMissed`, with the planted bugs `new-root-leader-restarts-healing` and `downtime-spans-a-return`.

**Cost and limits.** No message or format changes. A new leader counts only from its own last start, and from the last change of the dead node's record, such as a drain. It cannot know that the node was down all the time before, so it errs towards waiting.
