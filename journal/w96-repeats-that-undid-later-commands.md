# W96: a command that was repeated undid another operator's call-off

**Who found it.** A review, from a test that had to wait for such repeats to end.

**How it showed.** On eight real nodes, the root's leader was frozen just after it had proposed `tutti remove n2`. Its successor committed that. A second operator saw n2 leaving, and kept it with `drain --undo`, which succeeded.
The first command then gave its order again, and n2 went on leaving, in two runs of two. A `set`, a rebalance or a change of users could undo a later one in the same way.

**Cause.** [The fence](w63-late-commands.md) refuses a copy that has been overtaken, but a sender that still waits reads the revision again and sends another. That is right only if no earlier copy was carried out.
The sender could not even know that one might have been, since the node that takes a command also repeats it, and passed on only the last refusal.

**Fix.** That node now says if an earlier try of its own may have been decided. A try that could not read the leader's clock, or that reached a node which did not lead, was not.
After such a doubt, a repeat carries the revision of the first doubtful copy. The root accepts it if it changes nothing, or if the record that it concerns is no newer: the named node's, the settings, or the users.
Otherwise the command fails, and says that it may have been carried out. `rebalance --wait` plans again under the same rule.

| Other options | |
|---|---|
| Never repeat a doubtful command | Every command that met a failover would fail, though nearly all have simply succeeded. |
| Apply the rule to every repeat | `remove` of a root's leader that has just died would fail, since the root then records that node as down. So would one of two commands that are sent at once. |
| Have the root store the ids of recent commands | It is exact, but changes a format, and protects no cluster at version 1. |

**Tests.** `operate.TestACommandThatLostItsAnswerUndoesNoLaterOne`, `operate.TestARebalanceIsNotPlannedAgainAfterACancelThatItHasNotSeen` and `admin.TestANodeSaysIfItsOwnEarlierTryMayHaveOvertakenACommand`. On the real nodes, n2 now stays.

**Cost.** A doubtful command that was in fact not carried out fails if the record has changed for any other reason, and must be run again.

**Limits.** Nodes of 0.3.0 drop the new fields, which is part of W63. Preferred leaders are kept in records that every election writes, so of a `prefer` and a rebalance that overlap in time, either may still have the last word.
