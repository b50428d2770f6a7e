# W13: a late copy of a hold took a seat that had been released

**How it showed.** A stock client's hold timed out on a slow connection. She repeated it, as the documents say, and later released it. Then the first copy arrived, and took the seat for ten minutes with nobody told.

**The cause.** A hold asks for version 0, and that is the one version that comes back.

**The fix.** In the documented pattern and the three examples, a hold now also takes a key for its order, with the same timer. A release leaves that key, so every later copy is refused.
That was the suggested remedy, but it leaves a second route: the repeat is *refused*, the rival lets go, and the first copy takes seats from a fan who was told no. So a refused hold closes its order, by writing
the same key, before it reads the seats. `best.lua` had that route after "sold out", and now replies null to a closed order. The Go client needs only the first half, since its outcomes are final.

**Still open:** a copy that is later than the hold is long, such as ten minutes, finds the key gone. It sells nothing, and its seats still have their timer. `e2e.TestKnownW13AVeryLateCopyOfAHoldTakesNoSeat` shows it.
An independent review showed that a hold with an absolute end closes this too, in a script that compares that end with `TIME`. That has not been built. It costs a further round trip, for the cluster's time, and a new argument to `best.lua`.

## A stock client's own timeout cannot be made final

The other half of this bug is that a stock client can time out, read that its write has not applied, and see it apply later, if its hang-up is delayed together with its request.

Take two runs. In both, a client sends `SET k v`, the network holds the bytes for two seconds, and meanwhile somebody reads `k` on another connection. In the first run the reader is the writer, which has given up.
In the second it is a stranger with the same address and password, and the writer is still waiting. Up to the moment when the write arrives, the server has seen the same bytes at the same times, so it must act alike. If it applies the write, the first run goes wrong.
If it refuses, it refuses every write to a key that anybody has read while the write may have been on its way. The request has no time in it, so that is any write after any read, and no seat that a map shows could be held.

Timing the network does not help. TCP's own timestamps are not given to programs, a proxy in between makes them meaningless, and the server does not know the client's timeout, which may be as short as it likes.
The client must therefore say something: a deadline, as the Go client does with `TUTTI.BY`, or a later write that the late one cannot pass, as the pattern does. With the pattern, closing the order makes any hold's outcome final.

**Tests.** `clients.TestALateCopyOfAHoldTakesNoSeat` and the Go example's `TestAReusedOrderBuysOnlyWhatItHolds` fail without the fix. The stories about reused ids now delete the order's key first, which stands for its
ending, and demand what they did before. The half that cannot be fixed is shown by `e2e.TestKnownW13AStockClientsOwnTimeoutIsFinal`, which is expected to fail.

**The cost.** A hold writes one more key, which lasts ten minutes. For a stock client a lost race now costs a write and such a key, where it used to cost only reads. On a full cluster it therefore ends in `OOM`, not in a plain no.
