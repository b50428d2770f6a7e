# F1: a cancel beside a script said null, and the sale then applied

An independent test found it. A basket across slots waited its turn at a busy counter, and was cancelled in a transaction that also had a script. In that earlier measurement, the seat was sold after 2,008 of 2,020 nulls.

## Cause

A transaction with a script runs on a `kv.Draft`. The draft had no tickets, so its cancel could not revoke the one that locked the request's key. The fetch of that key marked the draft as blocked, and `Replies.Cancel` then saved nothing, since a blocked run is thrown away.
But `Draft.ApplyTo` passed on only the keys that a draft waited for, and a lock named none. Once the lock had gone, the reads matched, and the null stood. `Pools.Pin` skips work in the same way, so a basket that deletes and then takes could have saved a false refusal.

## Fix

- A draft that was blocked never stands. If what it met is still there, the request waits as any other does. Otherwise it runs again.
- A draft notes before which reads it has revoked a ticket. Its fetches pass that ticket's locks, and `ApplyTo` revokes the ticket at the same point, in the write that saves the cancellation. So the cancel waits for no coordinator, just as it does alone.
- A run on a frozen copy goes unchecked only if it has met no ticket that it would revoke.

The first version ran a blocked draft again unless its *reads* blocked the transaction. A blind write of a locked key then spun instead of waiting, which the comparison below showed. The writes now count too.

Letting a draft read through locks, and leaving them to `ApplyTo`, would spare a second run. It was not chosen, since runs on a frozen copy have no `ApplyTo`, and a date that is held back blocks a draft as well.

## Tests

Every call in the tests of `internal/redis/command` now runs alone, in a transaction, under `ONCE`, on a draft and on a frozen copy, and on drafts whose locks come or go before they are applied. All must give the same reply and the same write.
`command.TestEveryCommandAnswersAlikeInEveryWay` does that for each command and clause on eleven kinds of key, with tickets, marks, locks, due timers, a closed prefix, a restore and a loss.
`command.TestADraftThatALockHasBlockedNeverStands` and `sim.TestACancelBesideAScriptEndsItsAttemptToo` show this bug. With the fix, the test that found it got 9,163 nulls, and none of those seats was sold.

## Cost

A script that read a locked key now runs once more even if that key is unlocked unchanged.
