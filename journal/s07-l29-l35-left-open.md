# S7, L29 and L35: why they stay open

These designs were worked through on paper. None was built.

## S7: the first election needs every founder

- **Four founders with no mark elect.** That is unsafe. The root decides under its founding view once three peers are sealed. If two of those return with their first disks and the third is cut off, four unmarked peers would found the root a second time.
- **Four founders that have never promised elect.** Two sets of four share three peers, and at most two have old disks, so this seems sound. But one failed campaign spoils it for good, a promise would have to say what came before it,
  and an election that counts lost nodes has fewer than four promises.
- **Four must be sealed before anything is decided, and then four unmarked ones may elect.** That outlasts failed campaigns. But a seal proves its peer at once, and three proven peers elect by themselves, so proving would have to change as well.

The last two change the rule on which all safety rests, for a cluster that has no data yet and whose operator is watching.

## L29: a root of one or two peers

A list of two has no minority, so it stops when either peer dies, whether or not it is growing. The old peer cannot call a joint view off alone either: its disk may be an old copy, from before the view was finished.
The root could stay at one peer until there are three nodes. A cluster of two would then keep its metadata on one disk, which trades a wait for a loss of data.

## L35: an ensemble of three, and an election that meets an exit

A faulty peer and a lost one are a majority of three, so no protocol could serve. The second half has been mended since it was noted: a candidate begins another round of confirming when a late promise arrives.
`sim.TestAHandoverGoesOnWhenAPromiserExits` requires the heir to serve within 30 ms, and catches the planted bug `late-promise-ignored`. We have not measured it again on real processes.
