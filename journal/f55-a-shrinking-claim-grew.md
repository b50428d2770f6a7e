# F55: a claim that shrank got `OOM` (partly open)

**Who found it.** An independent test.

**How it showed.** On a full cluster, all 200 requests to shrink a claim got `OOM`, once its pool had been raised from 60 to 10,000.

**Cause.** A claim stores its pool's capacity, and was made afresh with the present one. That was a byte or two longer, and so counted as growth.

**Fix.** A claim that shrinks keeps the capacity that it had.

**Test.** `sim.TestAClaimShrinksOnAFullClusterThoughItsPoolHasBeenRaised`.

**Cost.** None.

**What stays open.** A shrink needs room for its reply, like a delete, and is refused once its user has spent that. A hold pays for one reply, but a claim can shrink once for each unit. If those all passed, one large claim could use up the room on which every confirm of its user depends. On a cluster that is well over its limit, it is also refused like any other overwrite. And the manual's rule for a `RESERVE` leaves out the name of a pool that the payment takes from. The two `TestKnownF55` tests show those.
