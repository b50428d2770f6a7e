# W5: nodes that were lost by mistake had no say in the time

**How it showed.** One clock of five was an hour ahead, which is tolerated. The other four machines started once without their volumes, and were then
started on them again, as the documents say. All 20 holds of ten minutes ended at once, and their seats were resold (earlier measurements).

**Cause.** A node left the roster of clocks when it was recorded as lost, though it may come back and vote. The one wrong clock was then the whole fleet.

**Fix.** Lost nodes stay in the roster until they are removed. The survivors of a real disaster still need the time, so a node may take a census without the lost ones, but only
as a last resort: when it is about to lose the time, and has had no sign of any lost node for a window, or for 3 s after a start or a change of the roster. Such a time is marked, also
when it is passed on. A node forgets it at the first heartbeat or sample of a lost node, and a lost node never accepts it. Leases rest on heartbeats, so no leader
uses it with a lost node's support.

**Tests.** `sim.TestNodesLostByMistakeKeepTheirSayInTheTime` catches the planted bugs `lost-nodes-have-no-say` and `time-outlives-a-return`.
`sim.TestTheSurvivorsOfMostOfTheFleetFindTheTime` guards the other side.

An independent review found that the first version had changed the assumption, and the simulator's check with it: a lost node with a wrong clock could tip a census in which most other clocks were right
(seeds 468 and 1279, under the old check). So the bounds now cover both the census with them and the one without. If those disagree, nothing is learned.
`sim.TestLostNodesWithWrongClocksMisleadNobody` catches the planted bug `lost-clocks-tip-the-census`. The old check is back, unchanged.

The survivors could still be misled without a restart. After 12 minutes the time that they carried ran out, and they took their own census, though it was an hour from what they knew. They now keep the old bounds, which go on
widening, and believe no census without the lost nodes that lies outside them. `sim.TestTheRestOfAFleetNeverContradictsTheTimeThatItCarried` catches the planted bug `the-rest-outvote-the-carried-time`.
An independent review then misled one node by restarting it alone. For a while the others did not pass on a clock that their bounds disproved (`sim.TestANodeThatRestartsAmongTheRestIsNotMisled`). What follows made that rule needless.

Two routes were left after that: half of the rest restarted, or the lost nodes were removed. Answers now include the carried bounds, so one node that has kept running is enough, and those that it has told pass them on
(`sim.TestOneNodeThatHasNotRestartedKeepsTheRestFromAWrongTime`, `sim.TestBoundsArePassedOnForClocksThatWereNeverOutvoted`, and the planted bug `carried-time-not-passed-on`). Such bounds can make a node refuse a time, but never tell one.
Each census also notes which clocks it outvoted. If a removal leaves those as half of the fleet, their time is no correction, and the bounds stay in force until the clocks agree with them
(`sim.TestOutvotedClocksDoNotWinByTheRemovalOfTheOthers`, and the planted bugs `outvoted-clocks-win-by-removal` and `outvoted-for-ever`).
A clock stays on that list while its node is away (`sim.TestClocksStayOutvotedWhileTheyAreNotHeard`), but without a removal the list never reaches half of the fleet (`sim.TestACorrectionOfOneClockAfterAnotherIsFollowed`).

All of that was in memory. An independent review restarted two of three nodes after a removal, kept the third silent for 150 ms, and saw a hold end early. A restart of all three did the same.
Each node now keeps the lists of outvoted clocks on its disk. If either list is half of the nodes that are not lost, a node without bounds believes a census only as far as the other clocks agree with it, and it passes the lists on.
If there are no other clocks, it waits to hear every node, since any that has bounds sends them. The tests are `sim.TestNodesThatRestartAfterARemovalRememberWhichClocksWereOutvoted`, `sim.TestTheRestOfAFleetRestartsWithMostlyWrongClocks`, which
used to be expected to fail, and `sim.TestOutvotedClocksDoNotWinByAPowerCutThatDestroysTheOthers`. They catch the planted bugs `outvoted-clocks-not-saved`, `doubt-not-passed-on` and `outvoted-clocks-do-not-wait`.
This file once argued that the second could not be fixed, because the rest see just what they would if the outvoted clocks had been set right during the outage, and the others had gone wrong. That is so, but they can refuse in both cases.

An independent tester then sold ten holds of 30 minutes twice on real processes, in two ways. Both times the fleet had seen which clocks were wrong, and the lists did not say so. They named node ids, so a wrong clock was trusted again
once its machine had a new disk. A node that joins under a former node's name now takes its place on the lists (`sim.TestAMachineWithAnEmptyDiskHasTheClockThatWasOutvoted`; `empty-disk-clears-a-clock`).

The other way was a node that had been away, and kept to its old list. Two attempts to choose between lists failed, and each time a new tester showed that the attempt had caused a new bug. The first took the list with the latest time of day,
but a correction can set that back. The second preferred a list that gave cause for doubt, but that changes as nodes are declared lost one by one. The mistake was to choose at all. A node without bounds now keeps the lists that it hears of (64, and more only if none yet gives cause for doubt) until it has bounds again,
and a census must satisfy them all, so hearing more can only add doubt. `sim.TestEveryDiskHasASayInWhichClocksWereOutvoted`, `sim.TestAListFromBeforeACorrectionEndsNobodysDoubt` and `sim.TestAnOldListOfOutvotedClocksDoesNotDisplaceANewOne`
are the three stories, with the planted bugs `stale-disk-names-the-outvoted` and `borrowed-list-replaces-own`. A fourth tester showed that the borrowed lists must be on disk too (`sim.TestABorrowedListOfOutvotedClocksOutlastsARestart`; `borrowed-list-not-saved`).
The price is that an old list can make survivors doubt without need. They then refuse holds until the clocks that are not on it agree.

**Rejected on paper.**

- A few seconds of grace after every removal. It would help only while the node that remembers is silent for less, and not at all after a power cut.
- Keeping the last time on disk, as a lower bound. It shows only clocks that are behind by more than the outage, and a fleet that had once followed a time in the future could never be corrected.
- Asking all of the rest to agree. One wrong clock would stop a recovery.
- Counting lost nodes always. With most machines destroyed there would be no time, and giving up their data needs it.
- Keeping to the bounds after every removal. A fleet whose clocks were all corrected about then would never follow them.
- Giving no say to clocks that have never agreed with the fleet, or keeping to the bounds until a census confirms them. Either closes more of what remains. But a fleet that began with a wrong time would keep it, however many right clocks joined.
- Joining all the lists that the nodes have. Clocks that were wrong in turn would all be on it, and none would be left to check them against.
- Counting just those lost nodes that are heard. They come back one by one, and two wrong clocks with the first of them are a quorum that the two outvote.

**What remains, and why not all of it can be fixed.** Once losses or removals leave a fleet in which most clocks share a wrong time, it is beyond the assumption that most are right. It sees just what a fleet would see whose old
time was wrong, and whose clocks have been set right, or one that has been off for an hour. Those must follow their clocks (`sim.TestACorrectionOfTheRestIsFollowedAfterARemoval`), or a fleet with right clocks would tell a wrong time, or none, for ever.
Only memory tells the two apart. So the rest are safe while all the nodes in reach remember that half of their clocks were outvoted, and have either the old bounds or another clock that disagrees. Without that, a restart, a removal or a join can make
them follow the wrong time, and holds end early. No rule can close the whole class. Five tests that are expected to fail show examples of it:

- The fleet never saw the clocks wrong: `sim.TestKnownW5ClocksGoWrongAfterTheLossAndTheRestRestart`, `sim.TestKnownW5ClocksGoWrongAfterTheLossAndTheLostAreRemoved` and `sim.TestKnownW5NewMachinesShareTheWrongTimeOfTheRest`.
- One route does have a fix left to try. A survivor that was paused while the others were outvoted still has bounds, and takes no notice of the lists on their disks. That tester sold 2 to 5 of 10 holds twice in that way, where 6d77daa sold all
  (`sim.TestKnownW5ASurvivorThatWasPausedKeepsToItsOwnList`). A node with bounds could keep borrowed lists too, until its next census of the whole fleet.
- Nothing is left to check them against: `sim.TestKnownW5AllClocksOfTheRestAreWrongAndAllRestart`.

**Cost.** One right clock beside four wrong ones on lost nodes looks just like this bug, so no rule can tell the time in both cases. The nodes go on with the time that they carry, for about 15 minutes. After
that, or if all have restarted, they refuse holds until the clock is set right or enough nodes have rejoined, and `status` says to check the clocks. Survivors that restart after most of the fleet is lost find the time 3 s later. While a lost node runs, half of the whole roster must, so more nodes may have to be
started before holds are granted. In peer protocol 5 an answer's flag has a third value. An answer is a byte longer, and while any node is lost or any clock outvoted it also has about 20 bytes of bounds, and those clocks' ids.
While half of the fleet or more is recorded as lost, a correction of all the other clocks is followed only once those nodes have all been stopped together, or the lost ones removed. They refuse holds from when the time that they carry runs out until then. The same goes for any fleet with a lost node that is off, if it has been without a census for 12 minutes when most of its clocks are corrected.
If it was the outvoted clocks that were right, a removal is not enough: the other clocks must be set right, and the rest must all be stopped together.

The lists on disk slow no ordinary restart or power cut, since they matter only once losses or removals have left the outvoted clocks as half of the fleet. Such a fleet, if all of it restarts, refuses holds until half of the
other clocks are running and agree, or all of its nodes run if there are no others. A node writes the lists when they change, at most once a second, and so never while all clocks are right. An answer with bounds is a byte longer again, and a node that has no bounds sends its lists, if it has any.
The disk's layout is now 5. A disk of 47501fc, which has layout 4, is read and given the new number (`core.TestADiskOfTheLastLayoutIsReadAndRenumbered`), and that release then refuses it, and says why.
