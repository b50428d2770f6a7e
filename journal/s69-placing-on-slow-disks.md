# One subscriber stops sales on very slow disks

An independent test of baskets found it. With syncs of 200 ms, 80 of 80 baskets failed while one connection watched their prefix, and 1 of 117 without it.

[Placing](s55-baskets-starve-subscribers.md) makes four commits of two, each of up to two syncs, and a gateway has 1.4 s. The coordinator did not look at the time left.

It now places a request only if each remaining commit could take twice as long as the prepares did, and looks again after the reservation. Allowing just as long would not do, since the prepares may have found the disks idle. A request that needs a key to be there must also fit within that key's timer, or a confirm near the end of its hold would fail for a subscriber's sake. Other timers are no limit, since the next attempt starts them afresh and has longer.

`TestARequestIsPlacedOnlyIfItCanSpareTheTime` shows it. In the same load, 0 of 136 baskets then failed.

Subscribers pay instead. Once commits take more than about 150 ms, requests through a gateway may go unplaced, and their subscribers hear nothing while those keep overlapping. The rule is also only a forecast: a disk that stalls during the placing can still use up a request's time.
