# W84: `ok-to-stop` ignored the lists in the middle of a move

**Found by** an independent test of the operator's tools, from reading the code. A unit test then showed it. It has not been seen on real processes.

**How it showed.** An ensemble was moving from nodes 1, 2, 3, 4, 5 to 1, 6, 7, 8, 9. `ok-to-stop` let 4, 5 and 6 stop, since both lists keep a majority. But the first step may replace 2 with 6, and that list has none without them.

**Cause.** It weighed the present view and the target. The root begins no step towards a list whose majority is down, but it can begin one between the verdict and the stop.

**Fix.** It also weighs the worst order of the steps, which adds first the nodes that will be missing, and drops first those that remain. That is a count for each length of the way.
Going through every list would take up to 48,620 of them for nine peers. For the same reason, any broken link between two nodes that take part in such a move is an objection.

**Test.** `admin.TestOKToStopWeighsTheListsOnTheWayToATarget`.

**Cost.** During a move with several steps, some stops must wait although the root would in fact have chosen a harmless order.
