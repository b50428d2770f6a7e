# W2: giving up lost data discarded copies that had survived

**How it showed.** `recover --accept-data-loss` promises to restart each ensemble from its surviving peers. With two survivors that were draining, 92 of 100
sales vanished, and with two that had been down for longer than `--heal-after`, 45 of 45 (earlier measurements).

**Cause.** The new list came from the ordinary planner, which replaces such nodes. An ordinary move copies the data first. A founding view does not, and a peer
that finds itself left out deletes its copy. Reading on from there showed four more ways to the same end:

- Only the old list was looked at, though a peer that was being added may have the newest write.
- The root called off that peer's move as soon as the others died, which made it delete its copy before any operator had been asked.
- A node that was recorded as lost, but was running on its real disk, was left out. If the root was lost too, the command said to stop it.
- A founding election did not wait for a lost member, nor for anybody once a majority of the new list was proven.

**Fix.** `keepCopies` puts every member of the last view into the founding one, unless the operator was shown it as both lost and silent. The root never takes one out by itself.
They are moved in the usual way once the ensemble serves. A founding election needs the vote of every member. No move is called off while the old list has no running
majority. The root can be founded again while a lost node runs, and no longer needs the time of day for that. If a survivor is lost after all, it takes a second `--accept-data-loss` to go on without it.

**Tests.** `root.TestGivingUpDataKeepsEveryCopyThatSurvives`, `root.TestASurvivorThatIsLostMeanwhileIsGivenUpOnlyWhenTold`,
`root.TestNoMoveIsCalledOffOnTheStrengthOfLostMembers`, `fleet.TestSurvivorsThatStartWithoutTheirVolumesAreStillAwaited` and
`sim.TestGivingUpDataKeepsTheLastCopyOfAWrite`, which catches the planted bugs `salvage-drops-copies` and `salvage-elects-early`.
`sim.TestStateFromBeforeARefoundingNeverWins` relied on the incoming peer being left out, so it now calls that move off itself. It still catches its planted bug.

**What was not enough.** The first sketch kept only the old list's survivors, and left the four other ways open.

The first fix let the root drop a member that was both lost and down. An independent review lost 45 of 45 sales to that twice: with survivors that started once without their volumes, and
with a lost node that ran but paused for 3 s. It also read that the root could call off a move if it heard that members were lost before it heard that they were silent, and found that the error
for an unknown time did not say to start more nodes. All four are mended.

**Cost.** An ensemble whose survivor is down stays unavailable until that node is started or given up, and `status` says so. A move stays pending for as long as
its ensemble has no majority.
