# F2: a transaction with a script and a `CAS.DO` that deletes crashed its leader

An independent test found it. The caller got `TIMEOUT`, and each resend crashed the next leader, so three sends stopped a cluster of five.

## Cause

A draft's `kv.Basis` was made field by field, and its table was nil. `participant.run` looked into that table for each `DEL` clause, to tell a coordinator whether the clause ends a claim.

## Fix

Only a prepare's vote carries that answer, so only `participant.Prepare` works it out now. A request in one slot no longer pays for it.

No other slip of this kind can crash a node. A draft begins with a copy of the whole basis (`Basis.detached`), in which the leader's table is replaced by an empty one. An empty table would give wrong answers instead,
so `Raw.Basis`, which is the only way to it from outside `kv`, makes a draft refuse the command.

Recovering from panics around a draft was not chosen. A fetch runs under the ensemble's lock, and a recovery would hide a broken invariant there.

## Tests

`e2e.TestAReleaseAndACancelShareATransactionWithAScript` sends the transaction to real nodes. `command.TestEveryCommandAnswersAlikeInEveryWay` runs every command and clause on a draft ([F1](f01-a-cancel-beside-a-script.md)), and panics without the fix.
`kv.TestADraftRefusesWhoeverWouldReadItsTable` shows the refusal.

It costs nothing.
