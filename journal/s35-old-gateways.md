# S35: gateways of 0.2.0 refused their upgraded cluster

**Found by** an independent test of upgrades. A running gateway ended every watch, or refused all requests for good, with "it belongs to cluster f08f…, not to f08f…".

**Cause.** Such a client compares the whole reply to `TUTTI.CLUSTER` with the first that it got. Release 0.3.0 changed the second and third parts of that reply.

**Fix.** Every later client gives an address, so the reply without one is as it was in 0.2.0.

**Test.** `resp.TestABareQuestionForTheClusterIsAnsweredAsItFirstWas`.

**Cost.** A program of somebody's own must give an address to learn the name. A client of 0.2.0 that has adopted a cluster of 0.3.0 now sees the reply change once more, so it must be upgraded first.
