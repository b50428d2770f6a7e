# F81: an ioredis `Cluster` that gave no library name hung

**Found by** an independent test.

**How it showed.** With `disableClientInfo`, a `GET` was still pending after 30 s.

**The cause.** The client asks for a map for ever, and queues its calls meanwhile. One that named its library got [a map of one replica](cluster-clients-at-a-gateway.md#refusing-two-clients), and its calls were then refused because it had sent `READONLY`. A nameless one got an error, since other nameless cluster clients could send `READONLY` too.

**The fix.** Those others now get no map. So every ioredis `Cluster` gets the map of one replica, and a connection that sends `READONLY` gets no keys unless it names a library other than ioredis.

**The test.** `clients.TestTheCallsOfIoredisClusterFailWithTheReason`, which now also opens both versions without their name.

**What it costs.** A nameless plain client that sends `READONLY` is refused too.
