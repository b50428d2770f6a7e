# S86: a subscriber makes baskets fail if their home is slow (open)

An independent test of clients found it. The request's key was in a cell whose syncs took 400 ms, and its seat in a sound one. With one subscriber to the seats, 8 of 12 requests failed. Without it, or with 0.3.0, none did.

There are two causes. [The forecast](s69-placing-on-slow-disks.md) goes only by the slots that have parts, but the reservation and the decision are at the home. And an awaited reservation does not count as progress, so the marks are not renewed, and the cluster aborts the attempt.

A fix was begun, and was not finished in time for the release. The ticket would say how long the home's syncs take, and renewals would ask after the reservation as they do after a prepare.

`sim.TestKnownS86AWatchedRequestIsGivenUpWhileItsHomeCommitsItsReservation` shows the second cause.
