# F169: a delete that found no keys was not remembered

An independent test found it. A script cleared a prefix that was empty already. When it was run again, it deleted the sales that had been made since.

**Cause.** Such a run was recorded as withdrawn, which stops stale commands but does not count as a job that has been done.

**Fix.** It is recorded as a finished delete, in every ensemble. It still closes nothing.

**Test.** `bulk.TestADeleteThatFoundNoKeysIsNotDoneTwiceEither`.

**Cost.** It takes one more round over the ensembles, and the next delete of that prefix needs `--again` unless an import has come between.
