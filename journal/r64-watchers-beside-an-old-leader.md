# R64: watching clients were stuck beside a leader of 0.3.0

**Found by** an independent test of upgrades. A slot moved from a new node to an old one. All 100 sales and all 100 plain reads of a `keeps-watch` client of go-redis were refused, until it reloaded its map a minute later.

**The cause.** A node forwards nothing to such a leader, and [redirects no step of a watch](w60-redirected-watch.md). go-redis 9.24 sends no `UNWATCH` after `EXEC`, so its connection never left that state.
A program that only watches would be stuck in the same way with any library.

**The fix.** After that refusal the node closes the connection, which its declaration makes safe. A plain read then comes on a new connection, and is redirected. That test now makes 99 sales of 100.
ioredis needs no such read, since it recovers from the close alone. It made 49 of 50.

**Tests.** `resp.TestGoRedisLearnsOfAnOldLeaderOnANewConnection` and `resp.TestNothingIsForwardedToALeaderThatKnowsNoAnnouncements`.

## What is left

go-redis and redis-py only reconnect, and an independent test found the same of valkey-glide. So if they do nothing but watch, they are still refused until they reload their maps. `resp.TestKnownR64GoRedisIsRefusedBesideAnOldLeaderIfItOnlyWatches` shows it.

| Option | Why not |
|---|---|
| Push `SMIGRATED`, on which the library reloads its map | Built, and removed by "resp: send go-redis no notice of a migration". It made no sale in 100. At its defaults the library asks for such notices, but acts on them only if the program has set `MaintNotificationsConfig`. |
| Redirect `WATCH` unless the library may be go-redis | Built in "resp: redirect at once to a leader that maps may lack". redis-py and ioredis made 50 sales of 50. But it trusts every other library for its name, and a wrong guess is a false sale. |
| Close the connection without a reply | Tried. go-redis and redis-py still made no sale, and were not told why. |
| Answer `WATCH` with `MOVED`, `ASK` or `READONLY` | If that is the library's last attempt, it reports a sale that never ran. A node cannot tell which attempt it is. |
| Forward the transaction without an announcement | It could apply after its client had hung up and read the key at the leader. A refusal is better than that. |
