# F183: a pool was closed as if it were a prefix

An independent test found it. An import had made the pool `{arena}`, and waited for its replay. Another show sold under `{arena}:e02:`, but its subscriber heard nothing, and its `SCAN` got `PREFIXCLOSED`.

**Cause.** [F163's fix](f163-giving-up-deleted-a-live-pool.md) let `Closures.Find` ask about each pool as a prefix. The check for overlapping jobs used that too, but only in ensemble 0, while each ensemble lists just its own pools. So a delete could take a closed pool in any other. No answer carries those lists, so by the code a command that ensemble 0 turned down for a pool would have asked again until that was opened.

**Fix.** A pool matches as one key. Each ensemble's answer to `Look` and `Close` names a job that has closed a pool under the command's prefix, and the command is then refused. An import cannot make such a pool after that `Close`.

**Tests.** `bulk.TestAPoolThatAnImportMakesClosesNoLongerKey`, and `TestAPoolThatAnImportMakesKeepsOutOnlyTheJobsThatCoverIt`, which starts the import before each order of the delete, with the pool in each ensemble.

**Cost.** Answers have one more field. There is no further round.
