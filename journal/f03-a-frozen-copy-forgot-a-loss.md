# F3: after a loss of data, a cancel beside a script said that a lost sale stood

An independent test found it. The cancel alone got `LOST`. Beside a script that read a busy counter, 1,304 to 1,512 of 3,000 cancels got the sale's saved reply, in that earlier measurement.

## Cause

A run that changes nothing and is spoiled runs again on a frozen copy. `Txn.Freeze` listed the fields of that copy's basis, and left out `Generation`, `Led` and `LastLoss`. A draft had a second, different list.

## Fix

Both now copy the whole basis, and then let go of the memory that the leader goes on changing. So a new field reaches them by itself. A draft also carries its client's pass, and no longer holds if the node has heard of a loss since it began.

## Tests

`command.TestEveryCommandAnswersAlikeInEveryWay` compares frozen copies with plain runs after a restore and after a loss. `kv.TestADetachedBasisKeepsEveryFactAndSharesNothingThatChanges` goes through the fields by reflection, so a new pointer fails it until somebody has decided what it is.
With the fix, all 3,000 cancels got `LOST`.

It costs nothing.
