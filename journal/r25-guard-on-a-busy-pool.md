# A basket that guarded a busy pool starved

An independent test of pools found it. Among 24 takers, half of the requests that both guarded the pool and took from it ran out of time.

The guard asked for a lull, and the request's own take gave way to that. A request now has one place in [the queue](one-order-of-waiting.md) for all that it needs, and never gives way to itself. `TestABasketThatGuardsABusyPoolDoesNotStarve` shows it. Other takes wait while such a request has its turn.
