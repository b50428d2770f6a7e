# G2: a request that is repeated after its `KEEP` (open)

Release 0.5.0 listed this as an assumption. An independent review called it a bug, since it happens at the defaults: in an overloaded run of `bench/shop`, a copy that came after 144 s told a buyer that her payment was refused, although it had applied.

A request has no date, so a node cannot tell a new one from one whose reply has ended. A date or a ticket in the request would close that. It is a new argument, and so waits for a release that may add features. `e2e.TestKnownG2ARequestThatIsRepeatedAfterItsKeepAppliesAgain` shows the bug.

Our own senders were read for it.

| Sender | Its last copy |
|---|---|
| The Go client, and gateways | Within half of the `KEEP` |
| The examples in Python and JavaScript, and `tutti stampede` | Within 30 s |
| The example in Go, and the box office | They cancel instead, and distrust a late null. |
| `tutti bench` | The third resend |
| `bench/shop` | It resent for as long as the run lasted. |

`bench/shop` now stops half a `KEEP` after the first copy that may have applied. It also ignores an answer that comes after the whole `KEEP`, since a library's queue can hold a copy up. Such a request counts as unanswered. `TestNoCopyIsSentOrBelievedOnceAnEarlierReplyMayHaveEnded` there fails without that.
