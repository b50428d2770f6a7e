# F231: More tickets than places

**Found by** an independent test of [late parts](the-pool-decides.md), before they had landed.

**How it showed.** Each order took one of a pool's five places and set a ticket under one tag. A subscriber of that tag had six to nine tickets after 73 of 4,283 messages. The stored data was right.

**Cause.** A position lets a subscriber take a request to have happened before its decision. That is sound only if the request holds all its keys from then on, and a late part holds none. An order could read its position, and then get the unit of a release whose position was later.

| Option | Why not |
|---|---|
| Read the position after the decision | Another order can then get this one's released unit, and an earlier position. |
| Turn the decision down if its pool has had units back since its ticket | At a sold-out pool that is every winner. Exact reads and `MAX` would have to be tracked too. |
| Prepare the pool whenever an order is watched and not alone | It is exact and simple, but on few ensembles a seat map would bring the old sell-out back. |

**Fix.** A request with a late part has no position in another ensemble. Its subscribers get all the writes from its prepare to its apply as one message, which is always exact. So that such messages end (S55), the leader asks for positions again once one has waited for three parts in turn, or [for 300 ms](f270-a-draft-that-ended-and-a-long-chain.md). The request then begins again, and prepares every part.

A coordinator that mostly needs positions anyway prepares every part from the start, unless the pool is scarce. Then only the few who win units go without a position.

**Test.** `sim.TestASubscriberKeepsUpWithLateOrdersAndNeverSeesTheirPoolOversold`, and the planted bugs `late-has-a-position` and `late-starves-subscribers`.

**Cost.** With a seat map on few ensembles, a pool that has plenty is prepared as before, so its leader sends as many bytes as it did. In the main benchmark the seat map's age did not change.
