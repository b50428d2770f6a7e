# Three requests that a redirect had served, and forwarding did not

Independent checks suspected these from reading [the forwarding](steering.md). Each lasted until the client was redirected.

| What went wrong | The cause | The fix | Its test |
|---|---|---|---|
| A node that could not reach its own advertised address, as behind NAT, refused every forwarded write after 1.4 s. | The gateway inside it had that address alone. | It is also given three other nodes. With a firewall in the way, the write then took 30 ms. | `gateway.TestANodeForwardsThoughItCannotReachItself` |
| A transaction of 10 MiB got `ERR`. | It is forwarded as one request, which may have 9 MiB. | A command or transaction of over 3 MiB is redirected at once. | `resp.TestATransactionThatIsTooLargeToForwardIsRedirected` |
| A read-only user's `EVAL` could starve on a busy slot. This is from reading. | It was announced like a write, but such a user gets no truce. | It is forwarded as a read. | `gateway.TestAReadOnlyUsersScriptIsForwardedWithoutAnAnnouncement` |

## R71: large transactions that cannot be redirected

A transaction of over 9 MiB still got `ERR` if it followed `WATCH`, or if the leader changed just as it ran. So did one of over 32,768 arguments. A node now takes a request as large as a transaction's queue on a connection that has opened as a node's does, within the same budget of memory. Sending it in parts would have left state on a shared connection. Gateways keep their documented limit, since they also send to nodes of 0.3.0.

On real processes, three watched transactions of 15 MiB all failed before, and all applied after. The test is `gateway.TestANodeForwardsAnyTransactionThatItCanQueue`.

## Refusals in a rolling restart

An independent test saw valkey-glide get "a command of this slot has just been redirected". The library keeps a stopped node in its map, and comes back as soon as that has started. The node redirected its first read, and was handed the slot a moment later. The other node sent the client straight back, and the lesson then refused it for half a second.

For its first 5 s, a node now forwards the slots whose preferred leader it is. In 15 restarts, 18 of 125,047 commands were refused before. In 30 restarts after, none of 146,004 was. The test is `resp.TestANodeThatHasJustStartedDoesNotRedirectASlotThatIsComingBack`. Any other change of leader within half a second of a redirect still brings that refusal, which keeps a pipeline in order.

**What is left.** Nodes must still reach each other's client ports.
We did not try an outage of DNS, but forwarding dials by the same remembered addresses as everything else.
