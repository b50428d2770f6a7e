# One subscriber stops sales on very slow disks

An independent test of baskets found it. With syncs of 200 ms, 80 of 80 baskets failed while one connection watched their prefix, and 1 of 117 without it.

[Placing](s55-baskets-starve-subscribers.md) makes four commits of two, each of up to two syncs, and a gateway has 1.4 s. The coordinator did not look at the time left.

It now places a request only if there is time for the remaining commits and one more, and looks again after the reservation. A commit counts as long as the prepares took, or as two syncs if that is longer, since those may have found the disks idle. The votes say how long a sync takes. A request that needs a key to be there must also fit within that key's timer, or a confirm near the end of its hold would fail for a subscriber's sake. Other timers are no limit, since the next attempt starts them afresh and has longer.

`TestARequestIsPlacedOnlyIfItCanSpareTheTime` shows it. In the same load, 0 of 134 baskets then failed, and none with syncs of 130 or 150 ms. The first rule, in "basket: place a request only if it can spare the time", doubled what the prepares took and left nothing to spare. With it, 3 of 153 failed at 150 ms.

Subscribers pay instead. Once syncs take about 100 ms, requests through a gateway may go unplaced, and their subscribers hear nothing while those keep overlapping. With such syncs and 64 buyers, plain writes came after a median of 1.4 s and at worst 4.3 s (1.9 and 5.7 s under the first rule). The rule is also only a forecast: a disk that stalls during the placing can still use up a request's time.
