# X7: one TUTTI command made a stock client's connection smart

**Found by** a review, from the source. Any caller could send `TUTTI.MAP` through a pool. That connection was then trusted with `WATCH`, got the words on which libraries send a pipeline again, and lost its order across redirects.

**The fix.** A connection is smart only if it *opens* with `TUTTI.CLUSTER` and `TUTTI.CLOCK`, with no command of a Redis library's but `AUTH` before them. The Go client has opened so since 0.2.0, so no message is new.
A new command would have been plainer, but older clients do not send it. Being smart gives no right to watch.

**A wrong guess.** We meant to give `TRYAGAIN` to no other connection. But a late `TUTTI.BY` is promised that word, and needs only `TUTTI.CLOCK` before it. So the reply to a `TUTTI` command keeps it, unless the connection
has sent `HELLO` or `CLIENT SETINFO`. Of the listed libraries only go-redis sends other writes again on that word, and it always sends `HELLO`.

**What it costs.** A client of somebody else's that skips the handshake gets `NOTAPPLIED` for its other refusals, and is paced like a stock client.

**The test** is `resp.TestATuttiCommandDoesNotMakeAStockClientSmart`.
