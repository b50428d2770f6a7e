# R4: a dead node that held no peers could not be replaced at a new address

**How it showed.** A drained node died, and a new machine was started under its name, as the documents say. It had not joined after 45 s (earlier measurements).

**Cause.** A name passes to another address only once its owner is recorded as down, so that a pause costs no node its data. Nodes are reported down by their neighbours,
and one without peers has none.

**Fix.** That wait is skipped for an owner that is in no view. It must still fail to answer a greeting.

**Test.** `server.TestADeadNodeThatHoldsNothingIsReplacedAtAnotherAddress`.

**Cost.** An idle node that is only paused loses its name to a newcomer that claims it. It holds nothing, so nothing is lost. Nothing else was tried.
