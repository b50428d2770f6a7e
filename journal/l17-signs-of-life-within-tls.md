# L17: signs of life went beneath TLS

**Who found it.** A review of the history.

**How it showed.** The peer port's traffic was promised to be over TLS 1.3. But [flashes](heartbeats-apart.md) were bare bytes, and whoever could inject some kept a dead leader's support up for seconds.

**Cause.** The beacon's thread runs outside Go's scheduler, so it cannot call `crypto/tls`. And the receiver went by the kernel's time of the last arrival, whoever had sent it.
That second mistake was on the control lane too: the header of a long record, and then a byte now and then, passed for heartbeats that lay unread.

| Option | |
|---|---|
| No flashes with TLS | Overload would cause elections again, in exactly the clusters that are in production. |
| The kernel's TLS | Go does not hand out its keys for that, and the module may be missing. |
| Secret tokens from the session's exporter | They cannot be forged, but are a protocol of our own, and still outside TLS. |
| **Records that are sealed beforehand** | Chosen. A record does not depend on when it is sent, only on its place in the stream. |

**Fix.** After the handshake, what TLS writes on that lane goes to a ring (`beacon.Stock`), and only the thread sends it, a record for each flash. Each heartbeat refills the ring. It holds 178, and signs count for about 100 at most.
The receiver reads through TLS, so a forged record ends the connection. On both lanes, bytes that TLS has read without yielding anything are no sign (`transport.underlay`).

A node of 0.3.0 writes bare bytes there, so the sealed lane has a number of its own in the hello, and replaces the other when cluster version 2 comes into use.

**Tests.** `transport.TestBytesBeneathTLSAreNoSignOfLife` fails without either half. `transport.TestFlashesPassBothWaysAtEitherVersionAndAreNotDelivered` follows the change of version.
Five real nodes with TLS were rolled from 0.3.0, back, forward and finalized under a sale, with no failed request. They then took 4,096 pipelined writes on one core, beside 16 busy programs, with no election and no new connection (one run).

**Cost.** A flash has 23 bytes in place of one, and each neighbour takes 4 KiB.

**What remains.** Bytes count while they lie unread in the kernel, since not waiting for the reader is the point. So a forgery counts for as long as the receiver is late, or for at most one record's 16 KiB.
Whoever can inject bytes can also reset the survivors' connections, which no TLS prevents, and which delays a failover for longer.
