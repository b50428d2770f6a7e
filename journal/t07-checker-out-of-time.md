# T7: the history checker ran out of time

**How it showed.** `chaos.TestSlice/disks` failed once in CI, under the race detector: "the checker ran out of time on the group of {keys73e2b2.53}b". That counts as a failure, since nothing has been shown.
The run's history was not kept, so **it is not known that this history was sound.** Over 300 rows with unanswered writes were then saved from runs of blackouts, and every one was.

**The cause.** A blackout leaves ten or more writes on a row unanswered, and each of them may apply at any later time. The search for an order went back one step at a time. After a wrong guess that showed only later,
it tried every subset of those writes at every step between. It did not finish four of the saved rows in a second, and the race detector makes it over ten times slower.

**The fix.** The test, its limits and the rules of the model are as they were, and any order that is found is still checked by `isWitness`. Only the search in `internal/history/witness.go` is new.
It sweeps over the history, and at each point tries the untried move that assumes the fewest unanswered writes. It drops an order that overwrites a value which a later read has yet to see,
and one that reaches a known situation with fewer unanswered writes to spare.

| Rows that the search did not finish in 1 s | Before | After |
|---|---|---|
| 327 saved rows | 4 | 0; the slowest took 92 ms |
| 109 of them, with the answers to 15 more writes left out | 17 | 0 |

**The test.** `history.TestARowWithManyUnansweredWritesIsQuickToCheck` is a saved row with twenty more answers left out. The old search fails it after a minute, with the message that CI gave.

**What remains.** Checking a history is hard in general, so some history will defeat any search. One in about 2,000 of the rows that were made harder took over a second, on a busy machine.
An independent review found the checker as strict as before: of 66,046 random histories it passed none of the 10,279 that Porcupine rejects. It also made up counters with dozens of unanswered increments of mixed sizes,
which the old search finished and this one does not. No saved row is of that kind.

**The cost.** None to Tutti. An easy row takes this search about 2 ms, where it took 1.
