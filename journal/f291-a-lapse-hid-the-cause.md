# F291: a command's last try hid why it had failed

**Who found it.** `e2e.TestOpenWaitsForEveryEnsembleToAnswer` failed once on a very busy machine.

**How it showed.** `open` said only that its time had run out, and not that some ensembles had not answered.

**Cause.** A command reports its last failure. A request lapses a little before its sender's deadline, so a slow last try could lapse and replace the cause.

**Fix.** A lapse is reported only if nothing else has failed.

**Test.** `admin.TestALastTryThatLapsesDoesNotHideWhyTheOthersFailed`.
