# W63: a node that woke from a pause had an old command carried out again

**Who found it.** An independent test of backups.

**How it showed.** A node was paused as `tutti remove n6` reached it. The command went through another node, and a new machine joined as n6. The first node then woke and passed its copy on, and the new n6 was removed. Old copies of `set` and `drain --undo` likewise undid later commands.

**Cause.** Every command was safe to repeat at once, but not after another. Nothing dated it.

**Fix.** A command carries the revision of the plan that its sender has just read. Each writes the root's own record again, even if it changes nothing, and is refused if that record or the named node's is newer than it has seen. A sender that still waits reads again and repeats it. A late copy has nobody to do that. `recover --lost` needs no root, so it carries the ids that the operator saw instead.

| Option | Why not |
|---|---|
| Compare only the records that the command changes | A later command that changes nothing would be confirmed, and then undone. A rebalance has no record of its own. |
| Refuse after any commit | A rebalance commits all the time, so a distant operator could never cancel it. |
| Use the cluster's record | Its revision tells `rebalance --wait` of a cancel. |
| Add a counter | It would change a format, and protect no cluster at version 1. |

**Tests.** `operate.TestALateCopyOfACommandUndoesNoLaterOne` and `admin.TestALateRequestDeclaresNoLaterHolderOfTheNameLost`.

**Cost.** A command that changes nothing now takes a commit, and those that are sent at once take turns. Nodes of 0.3.0 pass the revision on, but the command line and the root's leader must both be newer. A command that had timed out could still take effect until the next one, so [requests now lapse](w82-requests-that-lapse.md).

`operate.TestKnownW63ANodeThatHasNoClockToReadCarriesOutALateCommand` shows what is left at a node of 0.3.0, by hiding the clock of a newer one. To refuse such nodes would leave an operator without `drain` during the upgrade.
