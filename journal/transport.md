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
