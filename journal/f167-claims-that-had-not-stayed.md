# F167: the manual's replay left out claims that had not stayed

An independent test found it, by following docs/shows.md. A payment was replayed without the clause for its claim, which lay outside the prefix. The claim ended with its hold, and its places were sold again.

**Cause.** The manual said that all keys outside the prefix have stayed. A claim whose pool has the prefix goes with a delete, and comes back as it was in the backup.

**Fix.** The manual says to leave out a clause only if its key has stayed, and which keys have not. No code has changed.

**Test.** `e2e.TestAnExportsImportStaysClosedForAReplayAndNoCommandIsDoneTwice` replays the refund of such a claim. No test reads the manual's sentence.

**Cost.** None.
