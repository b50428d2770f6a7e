# W30 and L5: a refused request was applied when its home was lost

**Who found it.** It was [a known price](across-slots.md) of an earlier fix. A review showed that it was a choice.

**How it showed.** A request across slots had marked some keys when the data of its home was given up. The marks were applied, even if it had been refused or had not reached all its slots, in slots that were neither listed nor closed.

**Cause.** The home turned "I do not know" into "apply".

**Fix.** It now says nothing, and the marks stay. `tutti resolve` lists such requests with their old and new values, and stores the operator's verdict at the home, as an ordinary commit or abort. So every part hears the same, the opposite verdict is refused, and no format changes. It needs every ensemble's answer, since a commit lists its parts. `tutti open` refuses while a request is known to be left.

A commit that a survivor has is only shown as evidence. It may have been on that peer alone, while the lost ones went on to abort the attempt and release some of its parts.

| Other options | |
|---|---|
| Release | It undoes an acknowledged sale in a slot that has lost nothing. |
| Reply after the applies, and release on doubt | The home can be lost between two applies. |
| The same, with a note left by each applied part | It is automatic, but costs every request a third write, and a format. |

**Tests.** `sim.TestARequestWhoseHomeIsLostWaitsForAVerdict` catches `lost-decision-applies` and `surviving-commit-counts`. `sim.TestDisasters` finds the first by its 20th seed. `e2e.TestRequestsThatLostTheirDecisionsWaitForTheOperator` runs the commands.

**Cost.** Until the verdict those keys serve nobody. Whatever waits for an ensemble's older marks, as `SCAN` does, waits for these too. We left that so, since the request may have been acknowledged.

**What remains.** A part does not name the request's other slots, so the verdict rests on the operator's records, and a wrong one tears the request. A backup before the verdict [is now refused](w73-backup-before-the-verdicts.md).

## Beside nodes of 0.3.0

An independent test of recovery showed that one such node, even a drained one, undid these guards. A home that ran 0.3.0 still answered "apply". A backup through it said "Saved", and after the restore up to 31 confirmed seats were sold again. `tutti open` passed, and a verdict failed with a bare 404. Each guard had taken "cannot answer" for "has none".

**Fix.** No data is given up while a node of 0.3.0 runs, or is recorded among those that would found the ensembles again. The same commit requires cluster version 2, as `upgrade finalize` does, so none can join or come back. The command says so before it asks for `--yes`.

A loss that 0.3.0 has itself accepted can still meet the new commands. So they send no step of a recovery through an old node, and `open` and `resolve` refuse, by name, beside one that may lead an ensemble. A cut says whether all its nodes were searched. The backup command takes one that was not only if it had seen the cluster open beforehand.

| Other options | |
|---|---|
| Only refuse beside an old node | A replacement could join with 0.3.0, or a node go back to it, before the verdicts. |
| Have a part ignore "apply" from an old home | The part's own leader may be old too. |
| Refuse every backup beside an old node after a loss | A cluster that lost data a year ago would have no backups during its upgrade. |

**Tests.** `root.TestNoNodeOfTheFirstVersionTakesPartAfterALoss`, `admin.TestNoStepOfARecoveryGoesThroughAnOldNode` and `admin.TestACutThatNobodyHasClearedIsTakenOnlyFromAnOpenCluster`.

**Cost.** Giving up data ends the way back to 0.3.0, and a disaster during the roll means finishing the roll first. A recovery by 0.3.0's own command, on its own nodes, has that release's bugs.
