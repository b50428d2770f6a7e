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

An independent check then sold ten holds of 30 minutes twice on real processes, in two ways. Both times the fleet had seen which clocks were wrong, and the lists did not say so. They named node ids, so a wrong clock was trusted again
once its machine had a new disk. A node that joins under a former node's name now takes its place on the lists (`sim.TestAMachineWithAnEmptyDiskHasTheClockThatWasOutvoted`; `empty-disk-clears-a-clock`).

The other way was a node that had been away, and kept to its old list. Two attempts to choose between lists failed, and each time a new check showed that the attempt had caused a new bug. The first took the list with the latest time of day,
but a correction can set that back. The second preferred a list that gave cause for doubt, but that changes as nodes are declared lost one by one. The mistake was to choose at all. A node without bounds now keeps the lists that it hears of (64, and more only if none yet gives cause for doubt) until a later census,
and a census must satisfy them all, so hearing more can only add doubt. `sim.TestEveryDiskHasASayInWhichClocksWereOutvoted`, `sim.TestAListFromBeforeACorrectionEndsNobodysDoubt` and `sim.TestAnOldListOfOutvotedClocksDoesNotDisplaceANewOne`
are the three stories, with the planted bugs `stale-disk-names-the-outvoted` and `borrowed-list-replaces-own`. A fourth check showed that the borrowed lists must be on disk too (`sim.TestABorrowedListOfOutvotedClocksOutlastsARestart`; `borrowed-list-not-saved`).
The price is that an old list can make survivors doubt without need. They then refuse holds until the clocks that are not on it agree (`sim.TestKnownW5AnOldListMakesTheRestDoubtWithoutNeed`, which is expected to fail).
To end that, a node would have to choose between lists again.

That check also paused one survivor while the others were outvoted, and sold 2 to 5 of 10 holds twice. The paused node still had bounds, so it took no notice of the lists on the others' disks, and its own empty list, which had a date, displaced theirs, which had none.
But one thing is known of a list from a disk: it was made before that node started. So every node, with bounds or without, now keeps such lists until it knows of a census of the whole fleet at a later instant, and passes them on, up to eight in an answer, where it used to pass on one.
Until then they bind it as its own list does. If the node's own census lacks a clock that any of them names, the clock stays outvoted. The tests are `sim.TestASurvivorThatWasPausedHeedsTheListsOfTheOthers`, which used to be expected to fail, and
`wallclock.TestClocksOfABorrowedListStayOutvotedWhileTheyAreNotHeard`, and the planted bugs are `bounds-ignore-borrowed-lists` and `borrowed-for-ever`. The check's case, on real processes, sold 3 holds twice just before the change, and none in three runs after it.

An old list must not stop a correction, though. Only a removal makes a list half of the fleet, so such a list is older than any census of the present roster, and does not bind a node that knows of one. The first draft left a node alone with the old time,
because nobody told it of a census that had outvoted no clock. A question now says whether the asker has borrowed lists (`sim.TestAnOldListDoesNotStopACorrection`; `old-list-stops-a-correction` and `empty-tally-not-told`).

Stories had missed something each time, so `wallclock` now has random histories of restarts, pauses, cuts, wrong and mended clocks, losses, removals and joins. Run more of them with `go test ./internal/protocol/wallclock -ordeals 6000`.
`TestSurvivorsRefuseTheClocksThatAnyOfThemSawOutvoted` checks safety, and `TestNoHistoryLeavesAFleetInDoubtForGood` and `TestOldListsEndWithTheNextCensus` check that doubt ends. They found the fault in that draft, and two more routes to a wrong time:

- In a fleet of even size, a census was set aside if its outvoted clocks, with those that were away, made half of the fleet. Nothing then recorded the ones that it had seen. They are now kept as a borrowed list
  (`sim.TestClocksAreNotedAsOutvotedWhileAnotherIsAway`; `outvoted-in-turn-unrecorded`).
- If a list named every clock that was left, most of those were believed, even against one that had been set right. Now they must all agree (`sim.TestClocksThatWereAllOutvotedMustAllAgree`; `outvoted-clocks-outvote-each-other`).

| Of 6,000 histories of each kind | Before | After |
|---|---|---|
| A survivor saw the clocks outvoted, and a node tells the wrong time all the same | 1,655 | 0 |
| After any faults at all, with every clock set right, the nodes must be stopped together to find the time | 113 | 110 |
| The same, although no node ever told a wrong time, or they do not find it even then | 0 | 0 |
| All clocks are corrected within seconds of a removal that leaves three nodes, and some node does not follow | 248 | 239 |
| Those three restart with one wrong clock, and doubt without need | 166 | 216 |

The last two rows were measured once, with variants of those tests. In the second and fourth rows the histories are not all the same ones: 5 and 11 are new.

That change caused a new bug, which another independent check found. Two nodes of five were left, and one had been down while the other's clock was outvoted. It came back, and being half of the fleet it took a census by itself.
Its tally, which is the list that a census gives, named nobody and was the latest, so it ended the other's list. When it stopped again, the other followed its own clock, and all ten holds were sold twice, in three runs of three.
But a tally says nothing of a clock that it did not count. So it now says which it counted, and every other clock stays on every list, whoever holds the list and whenever it arrives. What is left of an older list is kept as a borrowed one.
The check's case now sells nothing twice, in three runs of three, and the case of the paused survivor still does not. The tests are `sim.TestANodeThatNeverHeardOfAListDoesNotEraseIt` (`tally-clears-uncounted-clocks`) and
`wallclock.TestATallyEndsNoListOfAClockThatItDidNotCount`. A fleet that had grown and shrunk again also had its old digest, so a node that was paused meanwhile took its tally for the later one. The digest now covers the roster's version
(`wallclock.TestAFleetThatHasGrownAndShrunkHasAnotherRoster`).

The check's own random histories, which are not in the repository, leave a fleet in which half of the clocks or more are wrong, whether or not anybody saw that. So about half of them mislead any build.

| Of 20,000 such histories | 115c14e | With the new bug | Now |
|---|---|---|---|
| A node tells a wrong time | 10,377 | 10,136 | 10,042 |
| Of those, it did not at 115c14e | | 38 | 14 |
| With every clock set right, a fleet that has told a wrong time does not find the true one by itself | 284 | 240 | 318 |
| The same, although no node ever told a wrong time | 0 | 0 | 0 |

All 14 are down to one or two nodes when they go wrong, so that one clock is a census. (A later check found 7 more in 8,000, against 125 that only 115c14e had, and two of those had four nodes left.) In 13, no list of the survivors named the wrong clock. At 115c14e they were saved by an old list that named the right clock, or they found the time
a little sooner, and so saw the wrong one in time. In the last, the listed clock was the only one left, and had restarted. These belong to what remains, below. Going back would lose 349 histories to save those 14.
The third row is a cost: lists now last longer, and can bind a fleet to a wrong time that it has already gone by. Its nodes must then be stopped together.

**Tried, and dropped.**

- Taking a tally only with more than half of the clocks, which was the check's trial. It left 10 of the 38, but about twice as many fleets had to be stopped together.
- Letting a node drop its borrowed lists when another has a later census with a different time. It helped in one history of 18,000, and would let one misled node mislead the others.
- Having a node that doubts refuse the time that another node knows, until its own census corroborates it. It then refuses the true time from a node that has kept running, and `sim.TestNodesThatRestartAfterARemovalRememberWhichClocksWereOutvoted` waits in vain.
  Nor would it prevent the harm: a node that sends a wrong time has already gone by it.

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
Only memory tells the two apart. So the rest are safe if they hear in time, from any disk or memory, that half of their clocks were outvoted, and have either the old bounds or another clock that disagrees. Without that, a restart, a removal or a join can make
them follow the wrong time, and holds end early. No rule can close the whole class. Four tests that are expected to fail show examples of it:

- The fleet never saw the clocks wrong: `sim.TestKnownW5ClocksGoWrongAfterTheLossAndTheRestRestart`, `sim.TestKnownW5ClocksGoWrongAfterTheLossAndTheLostAreRemoved` and `sim.TestKnownW5NewMachinesShareTheWrongTimeOfTheRest`.
- Nothing is left to check them against: `sim.TestKnownW5AllClocksOfTheRestAreWrongAndAllRestart`.

**Cost.** One right clock beside four wrong ones on lost nodes looks just like this bug, so no rule can tell the time in both cases. The nodes go on with the time that they carry, for about 15 minutes. After
that, or if all have restarted, they refuse holds until the clock is set right or enough nodes have rejoined, and `status` says to check the clocks. Survivors that restart after most of the fleet is lost find the time 3 s later. While a lost node runs, half of the whole roster must, so more nodes may have to be
started before holds are granted. In peer protocol 5 an answer's flag has a third value. An answer is a byte longer, and while any node is lost or any clock outvoted it also has about 20 bytes of bounds, and those clocks' ids.
While half of the fleet or more is recorded as lost, a correction of all the other clocks is followed only once those nodes have all been stopped together, or the lost ones removed. They refuse holds from when the time that they carry runs out until then. The same goes for any fleet with a lost node that is off, if it has been without a census for 12 minutes when most of its clocks are corrected.
If it was the outvoted clocks that were right, a removal is not enough: the other clocks must be set right, and the rest must all be stopped together.

The lists on disk slow no ordinary restart or power cut, since they matter only once losses or removals have left the outvoted clocks as half of the fleet. Such a fleet, if all of it restarts, refuses holds until half of the
other clocks are running and agree, or all of its nodes run and agree if there are no others. A node writes the lists when they change, at most once a second, and so never while all clocks are within 50 ms of each other. An answer with bounds is a byte longer again, and a node sends its borrowed lists, if it has any, until a later census of the whole fleet has counted their clocks: about 7 s after a restart, in a small one whose nodes all run.
An answer with bounds also has a byte, and a bit for each node, to say which clocks were counted (peer protocol 7). While most nodes are recorded as lost there is no such census, so an old list spreads to every disk and stays there, where 115c14e dropped it.
If it names half of the rest, and they restart while another clock is wrong, they refuse holds until that clock is set right. A check saw that in two runs of two. It is the doubt without need that is described above, and is still open.
The last check found that doubt with right clocks too. They may be 100 ms apart, and a clock that is over 50 ms from the median is listed. With seven nodes at ±45 ms, planned removals, an old disk's return and a power cut 3 s later,
the rest refused holds until that node was started, in three runs of three, and in none at 115c14e (`sim.TestKnownW5AnOldListOfRightClocksMakesTheRestDoubt`). Listing only clocks that are 100 ms off would end that,
but would let clocks that are really wrong by up to 150 ms win, and end holds early. So we kept the refusal. With such clocks among 300 nodes, an answer can have 10 KB instead of 3.
The disk's layout is now 5. A disk of 47501fc, which has layout 4, is read and given the new number (`core.TestADiskOfTheLastLayoutIsReadAndRenumbered`), and that release then refuses it, and says why.
