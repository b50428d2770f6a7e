# F9: an import that ran across a loss opened half a show

An independent test found it. A cell was lost late in an import, and its survivors were behind. The import went on after the recovery, said "Imported", and left 94 of 200 sold seats free.

**Cause.** A run noticed a loss only at a later write to the same ensemble, and then only by its count.

**Fix.** Every order carries the highest generation that the command saw at its start, and an ensemble with a later one turns it down. Before a job records its end, it gives one more order to every ensemble. An export that waits to be opened has its generation stored, so a loss in that time demands another run too.

A loss after that last round is one after the job. The slots are then closed by the loss itself.

**Tests.** `bulk.TestARunThatHasCrossedALossReportsNoSuccessOfHalfAShow` sends every set of ensembles back at every order. `bulk.TestAnExportThatWaitsToBeOpenedMustBeImportedAgainAfterALoss` and `sim.TestShowLossSeeds` cover the rest.

**Cost.** Each job has one more round over the ensembles.
