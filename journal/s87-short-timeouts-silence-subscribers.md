# S87: baskets with a short timeout silence their subscribers (open)

An independent test of clients found it. With syncs of 20 ms and a Go client's timeout of 150 ms, a subscriber heard of no seat for a whole sale of 10 s. With a timeout of 2 s, or with 0.3.0, it waited 0.2 s at most.

A request is [placed only if it can spare the time](s69-placing-on-slow-disks.md), and these never can. Unplaced requests that overlap are [joined without end](s55-baskets-starve-subscribers.md).

No fix was built. The leader could hold new prepares back until the old ones are settled, or insist on placing. Either would make writes wait or fail for a subscriber, which is promised not to happen.

`basket.TestKnownS87ARequestWithAShortTimeoutGoesUnplaced` shows the cause, and the test of S55 shows the silence that follows.
