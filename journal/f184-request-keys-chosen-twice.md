# F184: an import advised choosing request keys twice

An independent test found it. A cluster was restored from a backup that had been taken during a replay. The import was run again, and said to give a fresh key to each request whose own exists. A request that had been replayed got one, and a counter ended at 14 in place of 12.

**Cause.** [F164's advice](f164-advice-on-request-keys.md) is right only before a replay begins, since `EXISTS` then finds the replay's own replies too. The import printed it every time, and said that the keys were as they had been exported.

**Fix.** The advice says to choose once, to write the choice down, and to keep it in any later try. An import that was whole already says so, and says to keep the keys and to leave out what is there. The cluster does not record whether a replay has begun, so the command does not guess.

**Test.** `e2e.TestAnExportsImportStaysClosedForAReplayAndNoCommandIsDoneTwice` checks the words before and after a replay. It had wanted the first advice from the second run.

**Cost.** The operator must keep the list of keys until the prefix opens.
