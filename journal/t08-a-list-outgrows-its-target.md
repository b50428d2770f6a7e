# T8: a drain could never end, which a random test found now and then

**How it showed.** `root.TestAnyHistoryEndsWell` draws new histories in each run, and one of them failed. A second node joins a cluster of one, whose first node then goes down for longer than healing waits, and is drained.
When it came back it kept a peer for good.

**The cause.** The system was wrong. The step that adds the new node to the list had begun. The plan then shrank to the new node alone, and the step still counted as one towards it.
But no step makes a list shorter, so the drained node could never be taken out.

**The fix.** A step that would make a list longer than its target is called off (`onCourse`), and the next one replaces the member instead.

**The test.** `root.TestAListDoesNotOutgrowATargetThatHasShrunk` fails without the fix. To look for more such histories, run `go test ./internal/root -run AnyHistory -rapid.checks 30000`.

**The cost.** In that case the new node may copy the ensemble twice.
