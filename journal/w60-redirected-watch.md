# W60: go-redis reported success for a transaction that never ran

**Found by** an independent test of libraries. At any change of leader, further fans were told that a sold seat was theirs: 35 to 63 in each run.

**The cause.** After `MOVED`, `ClusterClient.Watch` of go-redis 9.24 overwrites its error with the nil of looking up the next node. If that was its last attempt, it returns the nil. Nodes disagree about a leader during any change.

**The fix.** Asking for [a declaration](declared-watches.md) only hides this: with the name `keeps-watch`, release 0.3.0 gave 594 false sales in one run. So a node now says `NOTAPPLIED` in place of a redirect, and that run gives none.
The same happens if the *function* returns a redirect, so it covers `WATCH`, and any command during a watch, whatever its slot. The function may also read after a null `EXEC`, so a declared connection that calls
itself go-redis is never redirected at all. That is the one use of a library's name that is left, and it grants nothing.

**Other options.** Forwarding the connection as a gateway does would be better, but nodes cannot do that yet. `CLUSTERDOWN` would make most libraries reload their map, but some then send a whole pipeline again.

**What it costs.** A client that only watches no longer learns of a new leader by itself. After `NOTAPPLIED` it must read the key outside a transaction, which is redirected, or in go-redis call `ReloadState`. A gateway needs neither.

**Since then,** nodes [forward](steering.md) such connections. That removed this cost.

**Tests.** `resp.TestNoStepOfAWatchedTransactionIsRedirected` and `clients.TestGoRedisIsNeverToldOfASaleThatDidNotRun`. `clients.TestNoLibrarySellsASeatTwiceWithWatch` shows that each cluster client finds the new leader in that way.
