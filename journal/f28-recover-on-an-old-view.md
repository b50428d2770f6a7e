# F28: `recover --lost` gave up every current copy on an old view

**Who found it.** An independent test of 0.5.0.

**How it showed.** Two nodes were down while their peers moved away. After a power cut they started with a third, which had an old disk. Those three were a majority of the old view, so the nodes that had the data could be declared lost without `--yes`.

**Cause.** Any majority with marks counted as witnesses of a view, although a restarted peer is unproven. [The design](current-evidence.md) had admitted that.

**Fix.** The witnesses must be able to elect a leader: a proven majority, or all the members that are not lost. The advice on which returned node to empty rests on the same evidence, and had the same mistake.

Doing without one peer of five, as `--resume-after` does, would have kept the usual case free of `--yes`. But two old disks are within the assumptions, and would then pass an old view.

**Tests.** `admin.TestDisksThatMayBeOldAreNoWitnesses`. Two tests that gave up a dark machine after a power cut without `--yes` now require the refusal first.

**Cost.** After a power cut, `recover --lost` always wants `--yes`.
