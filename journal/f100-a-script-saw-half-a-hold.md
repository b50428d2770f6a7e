# F100: a script saw half of a hold

An independent test found it. Two seats had one timer, and a basket across slots had checked one of them. A script that ran across the hold's end saw the checked seat held, and the other free, in 5 of 26 tries.

## Cause

A draft fetches each key by the leader's present clock, and `ApplyTo` fetches it again. But a mark has no timer of its own. The key under it is judged by `Txn.show`, which a draft runs with the clock of its start, and nothing checked that again.

## Fix

Whenever a draft finds by its own clock that a timer still runs, it notes that key, and `ApplyTo` asks again by the leader's. That is in `Txn.ended`, so it covers durations, dates and claims under marks, and any later caller. Sums of pools had such a check already.

`command.TestADraftSeesNoHalfOfAHold` fails without the fix. With it, none of 436 tries saw half. It costs nothing unless a script reads a marked key that has a timer.
