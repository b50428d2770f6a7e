# L77 to L86: a second look at tests that were changed

A review that had no part in these changes read each one, and ran the old form where that still made sense.

## Restored

| Test | What had changed | Now |
|---|---|---|
| `TestHoldsGoOnWithoutTheRoot` (L79) | It became `TestTheTimeIsKeptWithoutTheRoot`, and took no hold. | It takes one again, which must also end within 30 ms of its time. |
| `TestEarlierClaimsAreThereThroughoutASale` (L84) | 3,000 claims became 300. That is fewer than are sent at once, so the loop ran only once. | 3,000, in 0.7 s. |
| The workload's takes (L84) | 20 successes of `POOL.TAKE` became 5. | 20. |
| The repair by versions (L78) | It had no planted bug. | The simulator catches `repair-by-versions-for-ever`. |

## As strict as before

| Change | Why |
|---|---|
| Metadata counts as on disk if it was ever synced (L77). | That holds only while the log has also lost none of the node's own records, so the disk has that revision or a later one. |
| A woken node's oscillator restarts (L77). | The simulated machine was wrong, since none runs while it is suspended. A script still stops a serving leader's clock. |
| `TestALeaderStaysIfNoOtherWouldRepairAPeerBetter` got new data twice (L78). | The data only makes the fault bite. The test fails unless the peer stays behind, and demands the same of the leader. |
| R7's seed became a script (L79). | The script must show the bug every time, and has a ceiling. R7 is still listed. |
| Most of the deleted tests of clocks (L79) | They tested lists of outvoted clocks and an allowance for skew, which went with them. Durations no longer use the time of day, and every step checks that none can end early. Dates did lose that protection, which is L10. |
| `TestAReleaseWritesLittle` allows 5 entries, not 4.5 (L82). | It was committed with 5. It writes 4.503, in every run. |
| The story of a lost disk names the new node (L84). | Its stage gives the place only to a node of that name. The write that it demands comes before that step. |
| The poller needs 90 trials of 100 (L84). | Go's own monitor can win any one trial. A poller that works half the time passed half of the old runs, and passes none now. |
| An interrupted finalize fails a rename (0dba4f97). | The same write fails at the same step. Hiding the identity now stops the node, which is another fault. |
| A follower may give either refusal after a loss (ee9a745d). | Both name the loss, and no cut may be saved after it. |
| b75ff845 and 9ce291ab | The first changes no test. The second completes two set-ups, and changes no assertion. |
| One write for each message (00c9baeb) | It is stricter. That load sends no request across slots, so nothing may be joined. |
| Tests expect new versions after a loss ([W62](w62-salvaged-versions.md)). | Each expects one exact version, and the old one in other ensembles. The simulator lost an excuse by it. |
| Known bugs must show every time ([L70](l70-tests-that-could-not-fail.md)). | The old tests could not fail. But R18's now has large values, so a fix for those would not show that small ones pass at 1 Mbit/s. |

## Weaker, because the system is

These cannot be restored without undoing a design.

| Change | Verdict |
|---|---|
| `TestAFewDifferencesCostLittle` allows 6 steps, not 4 (L78). | With larger pages it takes exactly 6, so the limit has no slack. The limit on bytes is unchanged. No promise counts steps. |
| `TestLatenessDoesNotAddUpOverChangesOfLeader` (L79) | The same story now allows 10 ms, not a second. But each change of leader does cost something, which is L55. [That now has a limit](l74-late-holds-passed.md) in every seed. |
| A failed node has 4 heirs, not 8 (L81). | A cell has only four other nodes. The test demands all four, with at most 35 of about 102 ensembles each. What cells cost is L33. |
| Keys may take 1.5 times their count, not 1.45 (L82). | That is L37, which has a test of its own. |
| A subscriber's position may be behind that of another prefix (4684de80). | That holds only while writes are withheld. A new check at the following mark demands that the other had not passed it by that mark's time. |

## `TestConnectionsKeepCallsApart` (L86)

It failed about twice in 1,000 runs, by a race in the client. A sweep between the choice of a connection and the call's joining it took that connection for idle, so a second call shared it.
That cost time, and never an answer. f62a38cb mended it, and `client.TestASweepDoesNotFreeAConnectionThatACallIsAboutToJoin` forces that order. The test is unchanged, and has now passed 3,000 runs in a row.
