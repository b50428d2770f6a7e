# F45: a group's pending entries stalled its node

**Who found it.** An independent test.

**How it showed.** Forty consumers retried on a group with 50,000 pending entries. Over 60 of another seller's 1,000 holds timed out, and there were 350 elections.

**Cause.** Every claim, and every list of pending entries, decoded and sorted them all. By that test's measurement it took 35 ms, under a lock that many ensembles share, and the caller paid for 0.5 ms.

**Fix.** Under the lock, a node only gathers the encoded cursors. It then charges the caller for their entries, and searches with no lock. Only entries that could be in the reply are sorted. A claim that has found some takes the lock again, and stores its cursors if they are unchanged. Otherwise it searches there, so that claims which race cannot starve each other.

| A claim that finds nothing among 50,000, in 256 ensembles | Time |
|---|--:|
| Under the lock | 0.05 ms |
| Outside it | 1.6 ms |

That is `go test ./internal/protocol/recorder -run - -bench FindsNothing`. The oldest delivery in each cursor's header would spare most of the search too, but is a new stored form.

**Tests.** `recorder.TestAClaimLooksAtNoPendingEntryUnderTheLockUnlessItHasChanged`. The simulator's consumers claim in the same two steps. In the first case no hold fails now.

**Cost.** A claim that finds entries makes a read before its write.
