# F120: a broken link between two zones stopped all backups

**Who found it.** An independent test.

**How it showed.** Of six nodes in three zones, those of two zones could not reach each other. Every ensemble went on selling, and the third zone reached all. `backup --follow` saved none of 22 cuts in 45 s. With one node cut off, it saved 7.

**Cause.** The backup left a node after any failure, so it found a coordinator that could succeed only by luck.

- It moved on twice for each failure, so of an even number of nodes it asked only half.
- It also left a node that had merely been asked too soon. Nodes rest after every attempt, so that was the usual answer of a good coordinator which followed a bad one.
- A bad coordinator took four seconds to fail, and made the others rest.

**Fix.** The backup moves on once, and stays with a node that it has asked too soon. A node that cannot hear the leader of one of its own ensembles refuses at once, before it reserves any. Other ensembles do not count, since their leaders may have changed unknown to it while the root is down.

The same test now saves 22 or 23 cuts: with six nodes, with nine, and with one node cut off.

**Tests.** `admin.TestABackupFindsACoordinatorThatCanSucceedAndStaysWithIt` and `admin.TestANodeThatCannotHearALeaderOfItsOwnMakesNoAttemptAtACut`.

**Cost.** None was measured.
