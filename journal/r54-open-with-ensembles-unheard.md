# R54: `tutti open` passed while unresolved requests were out of reach

**Found by** an independent test of the operator's tools.

**How it showed.** After a recovery, requests waited for a verdict in an ensemble that then lost its leader. `tutti open`, which cannot be undone, succeeded.

**Cause.** The guard took an ensemble's silence for an empty list.

**Fix.** While something is closed and an ensemble has not answered, nothing is opened. The command keeps trying, so that it outlasts an election.

**Test.** `e2e.TestOpenWaitsForEveryEnsembleToAnswer`. Its first draft stopped a node by name, which sometimes was the root's only peer.

**Cost.** After a loss, an outage elsewhere must be mended before the slots open.

**What remains.** An ensemble that is still being founded does not count, so the others open without it, and the command then fails and says so. At first no silence counted while a node of 0.3.0 ran. [That is now a refusal](w30-lost-decisions.md#beside-nodes-of-030).
