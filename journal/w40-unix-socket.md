# W40: a timeout on a Unix socket was not final

In an independent test, redis-py timed out on a hold and closed its Unix socket. A read at the same gateway found the seat free, and the hold then applied, in 10 tries of 10.

**The cause.** The set that watched for hang-ups took only TCP sockets, and called any other still there.

**The fix.** [The fence](admission.md) asks nobody, and that set is gone. That page has the cost.

**Tests.** `gateway.TestACommandWaitsForAWriteHoweverItsCallerGivesUp`, whose third way of giving up leaves the socket open.
