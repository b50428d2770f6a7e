# Transport: noticing that a network has healed

**Problem.** A lease lasted 500 ms when this was decided, so nodes should be in touch within about 200 ms of a partition's end. TCP doubles its pauses
between retransmissions, and waits a second to repeat a SYN.

`go test ./internal/transport -run '^$' -bench Heal -benchtime 30x` drops every packet to a node for 0.1 to 3 s, on loopback, and
times the first payload through afterwards:

| | mean | worst |
|---|---|---|
| `TCP_USER_TIMEOUT` of 1 s and `TCP_THIN_LINEAR_TIMEOUTS` (e544154) | 125 ms | 535 ms |
| ask `TCP_INFO` before writing, and redial if a retransmission went unanswered (b2fbdfb, chosen) | 52 ms | 192 ms |

Both start a new connection attempt every 100 ms while earlier ones are still pending, which suits slow networks too.

Linear timeouts were expected to keep the first option's pauses short, and did not. They apply only with fewer than four packets
in flight, which steady traffic soon exceeds. A much shorter user timeout was not tried: it also ends connections to peers that
are merely slow to read. The check needs no timer, and never fires for a paused process, whose kernel still acknowledges. Its
price is that two losses in a row cost a connection and what was in flight on it. The 1 s user timeout stays, to free a write that
is stuck behind full buffers.

**One connection for each lane and pair**, used in both directions, so that acknowledgements ride on replies. When both sides
dial at once they keep the lower node's, and go on reading the other for a second so that nothing is lost.

## The Go client

In the [rehearsal](runs/rehearsal.md#three-runs) one generator waited 9.4 s after a zone was healed, so we asked whether the client
could sit out TCP's back-off. It could, but not for that long: it gave up a connection or a dial after 3 s of silence. It now shares the
transport's two remedies (`internal/tcp`). `go test ./client -run '^$' -bench Heal -benchtime 20x`, over partitions of 0.3 to 6 s:

| | mean | worst |
|---|---|---|
| give up after 3 s; the kernel repeats the SYN | 560 ms | 1,203 ms |
| give up after 1 s if `TCP_INFO` shows packets vanishing; a new dial every 250 ms (chosen) | 113 ms | 253 ms |

The client waits longer than the transport, because each write on a connection that it gives up has an unknown outcome. If a request
was acknowledged and only its reply is lost, the client's kernel knows nothing, and the 3 s limit still applies.

**This does not explain the 9.4 s.** No connection or dial of the client's could have lasted a third of that. The VMs were joined by tunnels
that themselves ran over TCP, and pauses that double from 0.2 s put a try at 12.6 s and the next at 25.4 s, 10.4 s after a cut of 15 s.
That fits, but it is arithmetic and was not observed.
