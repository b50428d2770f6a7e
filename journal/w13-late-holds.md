# W13: a late copy of a hold took a seat that had been released

**How it showed.** A stock client's hold timed out on a slow connection. She repeated it, as the documents say, and later released it. Then the first copy arrived, and took the seat for ten minutes with nobody told.

**The cause.** A hold asks for version 0, and that is the one version that comes back.

**The fix.** In the documented pattern and the three examples, a hold now also takes a key for its order, with the same timer. A release leaves that key, so every later copy is refused.
That was the suggested remedy, but it leaves a second route: the repeat is *refused*, the rival lets go, and the first copy takes seats from a fan who was told no. So a refused hold closes its order, by writing
the same key, before it reads the seats. `best.lua` had that route after "sold out", and now replies null to a closed order. The Go client needs only the first half, since its outcomes are final.

That still left a copy that is later than the hold is long, such as ten minutes. It found the order's key gone, and kept free seats off sale for another ten. So a stock client now *opens* its order with a write of
its own, and the hold names that version instead of 0. No version but 0 ever comes back, so no copy of the hold can pass once the order has been used, closed or forgotten. `best.lua` takes the version as a seventh argument.
The two box offices that talk to the nodes without a gateway had no key for their orders at all, and now follow the whole pattern.

An independent review then stranded a seat with a repeat that got `OOM`, which left the order open. Closing it was tried, and then a repeat was told "sold out" with every seat free. So such an error deletes the order's key (`clients.TestAHoldThatEndsInAnErrorWithdrawsItsOrder`).

An independent review had suggested an absolute end instead. That needs the cluster's time, since a client's clock that is behind would end holds early, and one that is ahead would let late copies in.
It also needs a script or a new option for every hold. A version needs no clock.

## A stock client's own timeout cannot be made final

That is so while the network delays its hang-up. [Once that has reached a gateway](orphans.md), the timeout is final.

The other half of this bug is that a stock client can time out, read that its write has not applied, and see it apply later, if its hang-up is delayed together with its request.

Take two runs. In both, a client sends `SET k v`, the network holds the bytes for two seconds, and meanwhile somebody reads `k` on another connection. In the first run the reader is the writer, which has given up.
In the second it is a stranger with the same address and password, and the writer is still waiting. Up to the moment when the write arrives, the server has seen the same bytes at the same times, so it must act alike. If it applies the write, the first run goes wrong.
If it refuses, it refuses every write to a key that anybody has read while the write may have been on its way. The request has no time in it, so that is any write after any read, and no seat that a map shows could be held.

Timing the network does not help. TCP's own timestamps are not given to programs, a proxy in between makes them meaningless, and the server does not know the client's timeout, which may be as short as it likes.
The client must therefore say something: a deadline, as the Go client does with `TUTTI.BY`, or a later write that the late one cannot pass, as the pattern does. With the pattern, closing the order makes any hold's outcome final.

**Tests.** `clients.TestALateCopyOfAHoldTakesNoSeat`, `clients.TestACopyThatIsLaterThanAHoldIsLongTakesNoSeat` and the Go example's `TestAReusedOrderBuysOnlyWhatItHolds` fail without the fix. The stories about reused ids now delete the order's key first, which stands for its
ending, and demand what they did before. `e2e.TestAVeryLateCopyOfAHoldTakesNoSeat` lets a real timer run out, and `clients.TestSale` no longer excuses a seat that is left held. The half that cannot be fixed is shown by `e2e.TestKnownW13AStockClientsOwnTimeoutIsFinal`, which is expected to fail.

**The cost.** A hold writes one more key, which lasts ten minutes. For a stock client a hold is now two writes in turn instead of one, and a lost race costs two writes and such a key, where it used to cost only reads. On a full cluster it therefore ends in `OOM`, not in a plain no.

## A write behind its own connection's commands

A gateway had read such a write, but let others pass it while its caller was being answered. Now [they wait for it](fence-that-waits.md), with three exceptions that the same page shows to be forced (`gateway.TestAReadWaitsForTheEndOfAPipelineThatIsBeingAnswered`). A write that is still in the socket, behind a blocking command or a backlog of some thousands, is like one in the network: reading on without bound would let one caller take all memory.
