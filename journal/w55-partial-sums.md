# W55: partial sums were shown as the cluster's

**Found by** an independent test of the console, in Chromium.

**How it showed.** With three nodes of five paused, 116,908 keys became "0 keys", in `status` and in the console, under advice about giving up data. A rate of 2,000 reads a second showed as 764. A console whose own node was paused said "Healthy" for six seconds.

**Cause.** A part that had not reported was added as zero, and no sum said how many parts it had.

**Fix.** Each sum now carries what it lacks.

| Where | Now |
|---|---|
| Keys, in `status` and the console | They are "unknown", or "at least" so many, with the number of ensembles that are not counted. A table has `?` for a silent node. |
| Rates, in `top` and the console | Each step counts the members that have not told of it. The text says so, and the charts shade such steps. |
| The console's verdict | It is withdrawn when an answer is two seconds late. While it is "degraded" for peers that are catching up, it says so. |
| `INFO` | A node's count of keys was always its own. The section Coverage says of how many ensembles it is, and how many there are. |
| Metrics | Each is one node's own. The dashboard's first panel counts the members that are missing from its sums. |

Keeping the last full count, marked as old, was rejected: a node has none unless somebody was looking at it before the outage.

**Tests.** `operate.TestAPartialSumSaysSo`, `activity.TestEachStepCountsOnceThroughSilenceAndRestarts`, and the console's test in `lab/clients`.

**Cost.** A node that is being watched keeps a set of names for each step. The steps from before a node joined or restarted count as partial, since the two cannot be told apart.
