# S26: one user's saved replies were held against the others

**Who found it.** An independent test of limits.

**How it showed.** One user filled its share with replies that were kept for a day. Another then had 246 of 400 small holds refused with `OOM`, and 397 after a restart.

**Cause.** A node took each client to hold the same part of all its replies as of those that it had lately admitted. Where it had only followed the first user's writes, a newcomer was taken to hold them all.

**Options.** Dividing by all that is used would let a client that floods five leaders leave 2% free, not 11%. A sum that never falls would in time condemn every steady client. Storing the owner in each reply is exact, but changes the stored form, and would not help a cluster before its upgrade is finalized.

**Fix.** A node counts what each client has taken through it, until those replies end. A client is taken to hold no more than that, times the number of copies. The counts are by the client's whole hash, where 1,024 counters were shared. The reserve and the marks go by the same rule.

**Test.** `room.TestAClientAnswersOnlyForWhatItHasTakenAndStillHolds`.

**Cost.** A write that saves a reply takes a lock that all lanes share. After a restart or a change of leaders, a greedy client is a newcomer too, and can again take most of what is free.

**What remains.** An independent test showed how large that cost is. A user that went from one leader to the next had 54 of another's 400 holds refused, where 0.3.0 refused 315. After two rolling restarts it was 367, where 0.3.0 refused none.
The fix stays, since the old bug needed no restart. Only storing each reply's owner would close both. `room.TestKnownS26AGreedyClientCountsAsNewAfterEachRestart` shows the rest.
