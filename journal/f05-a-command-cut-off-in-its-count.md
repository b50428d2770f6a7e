# F5: a command that was cut off while it only read undid later work

An independent test found it. A delete lost its network during its count, a second one finished, and seats were sold. The first then went on, and deleted them. An import undid refunds in the same way, and `open --prefix --yes` opened a later job.

**Cause.** A command noted nothing at its start, and began whatever job it found to be missing.

**Fix.** Its first order reads ensemble 0, even before an import reads its file. It stops at any later answer that shows another command's new run on its keys. A delete that finds no keys leaves a record too, since it would otherwise overtake nobody. [The design](jobs-that-are-remembered.md) has the rest.

**Tests.** `bulk.TestARunThatStallsAtAnyOrderUndoesNothingThatHasHappenedSince` stalls five stories at each order, before and after it applies. `sim.TestShowSeeds` checks the same of frozen operators.

**Cost.** A command fails if ensemble 0 does not answer within 10 seconds of its start, where it used to wait a minute.
