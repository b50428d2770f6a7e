# F69, F70 and F76: feeds and watches gave wrong entries beside a subscriber

**Who found them.** An independent test.

**How they showed.** All three need a subscriber, for whose sake a request across slots gets a position.

- F69: a hold that ended before its apply had a lower version in the feed than in its reply, for 1,834 of 3,200 keys.
- F70: 1,030 of 1,600 takes had no entry of their pool.
- F76: one in five items of short-lived pools came to a subscriber without `held` and `sold`.

**Causes.** The recorder went by what a write stores. A key that has ended is not stored, so it recorded the mark's intent, which has the version of the prepare. And it took an unchanged version to mean that nothing had happened, although takes can share a position. The Go client gave all the items of a message the sums that their keys had at its end, and a message may have many writes.

**Fix.** The recorder is told each applied part's position. It gives that to a hold that has ended, and to a delete. It finds a pool's takes among the applied marks. A pool that goes at a settling is `expired`, unless the request has deleted one of its claims.

The client takes items and sums in the order of their frame. A node keeps each write's sums after its items, also where it rewrites a pool's entry or moves a request to its position, and no longer drops the news that a key has ceased to be a pool. The frames are unchanged. A gateway of 0.5.0 has the old client, and so still has F76.

**Tests.** `recorder.TestARequestIsRecordedWithTheVersionOfItsPosition`, `TestEachTakeGivesItsPoolAnEntry` and `client.TestEachItemOfAMessageHasTheSumsOfItsOwnWrite`. The simulator used to refuse two `set` entries with one version, which was F70 as a rule. It now allows them for a pool alone.

**Cost.** With a feed, an apply looks each of its keys up once more.
