# W6: large requests waited unread, outside their timeout

## How it showed

With 64 connections that each sent a gateway 1 MiB at a time, answers took up to 12.6 s. One write applied 7.5 s after its caller had hung up, and after a read that should have been final (earlier measurements).

## The cause

When memory is scarce, a large request waits before each doubling of its buffer. That wait had no limit, and the request's 1.5 s began only when its last byte had been read.
The hang-up made it worse: a close travels behind the bytes that were sent before it, so while the gateway did not read, the close did not arrive.

A node had the same wait, and then another of up to a second for the store's time. Neither was taken off the 1.2 s after which a write times out.

## The fix

A connection counts the time that the server has kept it in any queue since it was last sent a reply (`conn.waited`). That is taken off the time of the request in hand, on a gateway and on a node.
It is not counted for each request alone, since the next request of a pipeline has been waiting in the socket for just as long.
A reply starts the count afresh. The promise allows that, and it keeps hang-ups final too: a reply to a closed socket brings a reset, however many bytes are stuck before the close.
For the same reason, the answer to `CAS.WAIT` is now sent before the next request runs.

A request that has waited 0.7 s to be read is refused, and the parser throws the rest of it away as it comes. A refused `WATCH` or queued command dooms its transaction, as any other failure does.
A request for whose buffer there is no memory is now treated the same way. It used to cost the connection.

## Tests

`resp.TestARequestThatCannotBeReadInTimeIsRefusedAndTheNextIsServed`, `resp.TestTimeSpentWaitingToBeReadCountsTowardsAGatewaysTimeout`, `resp.TestTimeSpentWaitingOnANodeCountsTowardsTheTimeout`,
`resp.TestTheAnswerToAWaitIsSentBeforeTheNextWriteIsForwarded` and `wire.TestAnAbandonedRequestIsSkippedWhereverItWasCut`.

## What we did not do

These were only reasoned about.

- **Start the clock at the first byte.** A client on a slow link has 15 s to send a request, and its own slowness hides no hang-up. [Up to 0.4 s of that time](s08-flood-of-large-writes.md#the-flooders-own-late-answers) have since been made to count.
- **Close the connection of an overdue request.** Stock clients would then send again the writes that came before it in the pipeline.

## What it cost

Under a flood of large writes, those beyond what the store takes are refused, where they used to wait. A write that has waited has less time left in which to ride out a failover.
