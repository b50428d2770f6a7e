# S26: one user's saved replies were held against the others

**Who found it.** An independent test of limits.

**How it showed.** One user filled its share with replies that were kept for a day. Another then had 246 of 400 small holds refused with `OOM`, and 397 after a restart.

**Cause.** A node took each client to hold the same part of all its replies as of those that it had lately admitted. Where it had only followed the first user's writes, a newcomer was taken to hold them all.

**Options.** Dividing by all that is used would let a client that floods five leaders leave 2% free, not 11%. A sum that never falls would in time condemn every steady client. Storing the owner in each reply is exact, but changes the stored form, and would not help a cluster before its upgrade is finalized.

**Fix.** A node counts what each client has taken through it, until those replies end. A client is taken to hold no more than that, times the number of copies. The counts are by the client's whole hash, where 1,024 counters were shared. The reserve and the marks go by the same rule.

**Test.** `room.TestAClientAnswersOnlyForWhatItHasTakenAndStillHolds`.

**Cost.** A write that saves a reply takes a lock that all lanes share. After a restart or a change of leaders, a greedy client is a newcomer too, and can again take most of what is free.

**What that left.** An independent test showed how large that cost is. A user that went from one leader to the next had 54 of another's 400 holds refused, where 0.3.0 refused 315. After two rolling restarts it was 367, where 0.3.0 refused none.

## The owner is stored

**Fix.** At cluster version 2, a reply has four bytes that name its client. Each table sums its replies by owner as it applies them, and a node sums its tables (`room.Owners`). So the figure is exact at followers too, and after a restart or a repair.
In a large cluster a leader may store few of the replies that fill its follower, so a heartbeat also names its sender's greediest client. A client is now a user, whatever its addresses, since twelve addresses were twelve shares. Its hash no longer has a seed that differs by process.

**Options.** Sums kept in a table's value would be copied at every write, in proportion to the number of clients. Fixed counters by hash would again hold some clients to what others took.

**Tests.** `sim.TestAGreedyClientGainsNothingByRestartsOrNewLeaders`, with the planted bug `replies-have-no-owner`, `kv.TestAReplyCountsAgainstItsOwnerWhereverItIsStored` and `room.TestAClientGainsNothingAtALeaderThatStoresNoneOfItsReplies`.

**Cost.** The leader copies each reply once more, and every peer takes a lock that the node shares when it stores or drops one.

**What remains.** Until an upgrade is finalized the estimate above is used, since 0.3.0 could not read an owner. Replies from before then, or from a backup, count against nobody until they end.
