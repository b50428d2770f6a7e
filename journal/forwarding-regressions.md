# Three requests that a redirect had served, and forwarding did not

Independent testers suspected these from reading [the forwarding](steering.md). Each lasted until the client was redirected.

| What went wrong | The cause | The fix | Its test |
|---|---|---|---|
| A node that could not reach its own advertised address, as behind NAT, refused every forwarded write after 1.4 s. | The gateway inside it had that address alone. | It is also given three other nodes. With a firewall in the way, the write then took 30 ms. | `gateway.TestANodeForwardsThoughItCannotReachItself` |
| A transaction of 10 MiB got `ERR`. | It is forwarded as one request, which may have 9 MiB. | A command or transaction of over 3 MiB is redirected at once. | `resp.TestATransactionThatIsTooLargeToForwardIsRedirected` |
| A read-only user's `EVAL` could starve on a busy slot. This is from reading. | It was announced like a write, but such a user gets no truce. | It is forwarded as a read. | `gateway.TestAReadOnlyUsersScriptIsForwardedWithoutAnAnnouncement` |

**What is left.** A transaction of over 9 MiB still gets `ERR` if it follows `WATCH`, or if the leader changes just as it runs. That is R71, and `resp.TestKnownR71ALargeWatchedTransactionFailsAtANodeThatDoesNotLead` shows it. Nodes must still reach each other's client ports.
We did not try an outage of DNS, but forwarding dials by the same remembered addresses as everything else.
