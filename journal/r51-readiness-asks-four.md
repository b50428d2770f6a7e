# R51: `/readyz` could miss a cut between followers

**Found by** a review of the fix for [W51](w51-cut-between-followers.md).

**How it showed.** A node heard a bare majority of several ensembles. In the first two the other members were dead, and in the third they ran beyond a cut. It was ready, so a roll could stop the node that joined the two sides.

**Cause.** It asked only its first four neighbours whom they heard. It also took a neighbour that did not answer for one that heard nobody.

**Fix.** It asks every member of each such majority, all at once, and is not ready while one of them does not answer.
Asking one member of each would not do, since the other may be the only one that hears both sides.

**Test.** `admin.TestReadinessAsksEveryNeighbourThatCouldKnowOfACut`, which replaces the test that was expected to fail.

**Cost.** Nothing while every ensemble has a peer to spare. Otherwise one check asks for at most the reports of one `tutti status`. That was not measured in a large fleet.
While a zone is down, a node whose heartbeats pass but whose calls do not makes its neighbours unready, which holds up a roll.
