# W4: a watch kept the old number of ensembles

**How it showed.** After a restore with more ensembles, a subscriber got 25 of 100 sales while its progress messages said that it had them all (an earlier measurement).
With fewer, the gateway panicked. After a new `init`, a watch stood still, because it ignores versions below those that it has seen.

**The cause.** A watch took the list of ensembles once, when it began, and nothing told it that the cluster was no longer the same one.

**The fix.** The client now [knows when it moves to another cluster](w03-another-cluster.md), and drops its routes and connections at that moment. A watch goes on if the new cluster is a restore with
the same number of ensembles, since versions then keep rising. Any other ends with `ErrNewCluster` before it can see a route or a frame of the new cluster. A gateway passes that on as its `error` message,
after which subscribers already start afresh, and the box office watches again.

Going on in silence was considered, and rejected. A subscriber keeps its keys by ensemble, so it would keep those of ensembles that are gone, and it is promised that versions never fall.

`DBSIZE` and `SCAN` at a gateway had the same flaw: they asked about the old number of ensembles, and could count a part of the new cluster. They now ask again if the number changed while they ran.
A `SCAN` cursor from before a restore still means nothing afterwards, as after a restart of Redis.

**The test.** `e2e.TestAGatewayAndItsSubscribersFollowAClusterThatIsReplaced` has a subscriber, a wait and `DBSIZE` through three restores and a new `init`. Without the fix it fails or panics.

**The cost.** A Go watch has one more error that can end it.
