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

**What remains.** A part does not name the request's other slots, so the verdict rests on the operator's records, and a wrong one tears the request. A home that runs 0.3.0 still answers "apply". A backup before the verdict [is now refused](w73-backup-before-the-verdicts.md).
