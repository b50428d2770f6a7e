# Bugs found by fault tests

One line each: how it showed, the cause, the fix, and the test that guards it.

This list ends at 47501fc, so "open" below means open then. [The index](README.md#the-bugs-of-47501fc) has the later bugs, and [the README](../docs/known-issues.md) those that are open now.

- **A seat sold twice, with two wrong clocks in a partition** (`tutti chaos`, seed 4: `split`, then `clock-behind` on two nodes). A node trusted its clock if most of the nodes *that it could hear* agreed, so two clocks an hour behind outvoted the third on their side and stamped holds that the next leader found expired. After a start, a step or a disagreement, a quorum's worth of nodes must now agree. That was not enough: see the next line.
- **A seat sold twice, with three wrong clocks in a partition** (an independent audit, in the simulator: three nodes of ten, an hour behind). Three are a quorum's worth, so they vouched for each other, and a hold of ten minutes ended after 3.5 s. The time now comes from half of the whole fleet ([time-of-day](time-of-day.md)). `sim.TestWrongClocksCutOffTogether`, `chaos.TestWrongClocksCutOffTogether`.
- **A node back with an empty disk got none of its peers back** (`fleet.TestPowerCutWithOneDiskWipedNeedsNoOperator`). Its old id is declared lost before the new one is admitted, and in between the root gave the peers to other nodes. A lost node's peers now wait six leases for an heir. `root.TestAnEmptyNodeInheritsItsOldPeers`.
- **`tutti status` reported an outage during a handover** (the memory-limit test on two cores, where a full node hands its leaderships over). Nodes answer at different moments, so the old leader had let go and the new one had not yet won. With `tutti prefer` moving leaders in a loop, 72 of 200 calls failed. Status now asks again, up to three times, while an election is under way: 23 of 200 still failed, since a vote in flight was taken for a cut; with that included, 0 of 200. `admin.TestAHandoverBetweenTwoAnswersIsNoOutage`.
- **A crash while opening the store could make it look corrupt** (`store.TestCrashAtEveryOperation`, once checkpoints were added to it). Pebble creates a manifest and then the marker that names it, and syncs the directory only after both; a crash that kept just the marker left a store that was refused. The directory is now synced before any marker. The same test also hung, on a deadlock between `Link` and `CrashClone` in Pebble's test filesystem, which it now keeps apart.
- **A node restarted straight after `kill -9` refused to start, and a power cut then waited for it** (following docs/operations.md by hand). The dying process still held the data directory's lock, and the refusal told supervisors not to try again. A start now waits up to 2 s for the lock. `server.TestAStartOutwaitsTheLockOfADyingProcess`.
- **A view shown with a member that the node could not name** (`tutti chaos --seed 220 --ensembles 4096 --nodes 7`: two nodes showed one version with different lists). A node that had missed a join merged the next push across the gap, and showed the newcomer's raw id. Gossip now drops a delta from beyond a gap, and asks for all of it. `gossip.TestAViewIsNotLearnedBeforeItsMembers`.
- **Acknowledged writes lost after an ensemble was founded again** (found by reading the code, then shown by a simulator script; no seed reached it). A peer that was away during `AcceptLoss` or a replaced founding view, and was added back before it heard of either, kept a mark whose epoch outranked the new ensemble's, and won the next election. A view now names its founding view, and such a peer drops its state. `sim.TestStateFromBeforeARefoundingNeverWins`.
- **A refounded root stayed in its founding view for ever** (simulator). The new view did not raise the revision, so gossip never spread it, and another survivor led the root with the old record. It now does; the leader waits for it, and commits the newer of every record on which its keys and its metadata differ. `sim.TestRefoundedRootIsLedByAnotherSurvivor`.
- **A lost node was never replaced in a list shorter than the cluster's setting** (simulator). The plan added the spare node beside the lost one, a step that is never viable. The spare now takes the lost one's place. `sim.TestLostNodeIsReplacedInAShortList`.
- **The only spare node was kept for a leaving member while a lost one stayed** (simulator), and that move could never begin. The lost one is now replaced first. `sim.TestOnlySpareNodeReplacesTheLostNotTheLeaving`.
- **A plan that only dropped peers stayed pending for ever** (simulator, 6 seeds of 150,000). Every step adds a peer, so there was no step to take. Such a target is now given up. `sim.TestTargetThatOnlyDropsPeersIsGivenUp`.
- **`recover --lost` was ignored for a node known only from a view** (simulator). Its record had not arrived, and could not while the root waited for that very node. `sim.TestNodeKnownOnlyFromAViewCanBeMarkedLost`.
- **The root was stuck with only two bad disks of five** (simulator). It ended its founding view as soon as one member was lost, while another had never been sealed: F11 again. It now waits 20 leases, as for any absent member, which makes this unlikely rather than impossible. `sim.TestRootIsNotFoundedWithAPeerLeftEmpty`.
- **The metadata named a wrong leader for ever** (simulator, 1 seed of 100,000). A late report from an abandoned founding view had the higher epoch. A leader that sees a higher one recorded now stands again. `sim.TestLeaderOfAnAbandonedFoundingIsSuperseded`.
- **A panic in a peer hung the node instead of ending it** (a deliberate bug, under the simulator). A deferred call waited for the lock that the panicking peer held. `go run ./test/mutants -run unproven-commits` hangs without the fix.
- **A root of one peer that grew onto a dead node had no way out** (simulator, 1 seed of 400,000). It cannot abort its own change without that node, which is a limit of the protocol; but the cluster's diagnosis looked only at the old list, so the root could not be refounded either. It now counts as lost, and refounding it loses no keys. `sim.TestRootThatGrowsOntoALostNodeCanBeRefounded` shows the refounding; the diagnosis has no test on real processes.
- **The Go client stayed with a cut-off leader for as long as the cut lasted** (`tutti chaos --seed 134 --duration 3m`: 5.1 s of `CLUSTERDOWN` on one ensemble, while the new leader answered other connections). A route in doubt gives way to a node's own claim to lead, even an old one, and the maps that knew better had been seen already, so they were not sent again. That cause was inferred from the history, then reproduced. `CLUSTERDOWN` now puts the route in doubt. `client.TestLeavesACutOffNodeThatClaimedToLead`.
- **ioredis sold a seat twice with `WATCH`** (an independent audit). After a handover it followed `MOVED` with only `MULTI` … `EXEC`. A transaction with a watch is now queued wherever the slot is, and its `EXEC` replies null in place of `MOVED`, `TRYAGAIN` or `CLUSTERDOWN`. A client that changes connection of its own accord still loses the watch. `resp.TestAWatchedTransactionIsNeverInvitedElsewhere`.
- **Keys chosen to collide stopped a repair for good** (the audit: 70 values of 1 MiB in one bucket exceeded a message). A write that would grow a finest bucket beyond 8 MiB is now refused. That alone is not enough, since keys that share only 12 bits overfill a coarser bucket; the source now makes such a repair start again at a finer depth. Hashes are now keyed with a secret instead, and a repair splits a large bucket. `repair.TestCollidingKeysNeverOverfillAStep`.
- **A timer gained 600 ms at each change of leader** (the audit: a key of 20 s lived 38.0 s through 30 changes, with `INCR` after each). A rewrite added the grace to the expiry, and the next leader gave it again. The expiry now stays, and its lowest bit says that another clock stamped it. Through 31 changes the key lived 20.6 s. `command.TestScripts/grace_is_given_once`.
- **The first join stalled a cluster of one node for 5.4 s** (the longest gap between `SET`s in a loop, 16 ensembles). The decision that admitted the node also began views that needed it, the root's included, so the answer that would start it waited for the join's timeout. Steps now wait until the joiner's record is committed. The gap is 0.44 s; a list of two cannot serve until both run. With two nodes it was 0.01 s before and after. `root.TestAJoinIsAnsweredBeforeAnyViewNeedsTheJoiner`.
- **The Go client multiplied the load on a cluster with no quorum.** Each call retried every 80 ms on average, however many were waiting. Pauses now grow with that number, while the client keeps looking for a new leader. 2,000 calls refused with `CLUSTERDOWN` for 3 s sent 77,740 requests before and 8,326 after, and both times were done 10 ms after the election (simulated time). `client.TestACrowdBacksOffButFollowsANewLeaderAtOnce`.
- **The root could be refounded by survivors that had not heard who was lost** (an independent review of the simulator's changes). The simulator had shown such a root growing onto a dead node, and only its own operator was made to wait; the real command went ahead once any one node knew. It now waits until every survivor does. `admin.TestTheRootIsNotRefoundedUntilEverySurvivorKnowsWhoIsLost`.
- **The Go client refused writes during a rolling restart** (`e2e.TestARollingRestartFailsNoRequest`, 24 runs of 24). Its limit on writes took a single late answer for overload, and the backlog of a pause is all late. Answers must now stay slow for a while. `client.TestTheBacklogOfAPauseIsNotOverload`.
- **The root could wait for a joiner that needed the root in order to start** (simulator; at first wrongly put down to the test). The root added a node to its own view as soon as it was admitted. It now waits until it hears that node. `sim.TestRootNeverCountsOnANodeThatHasNotStarted`.
- **Not a bug in the system:** `server.TestInitThatDiesAfterItsCommitIsFinishedByTheFounders` failed once with "could not be claimed: EOF". It killed a node as soon as the claim showed in its file, which is before the node answers, so `init` rightly gave up. Waiting for the save to end still left a gap before the answer. It now waits until the coordinator logs that it has the answer.
- **A stock client's resend did not settle its hold** (the second independent audit, 12 times of 12). Once reads could pass uncommitted writes, so could a refusal: with a release and a hold both under way, the hold's resend was refused by the old holder's value, and then the first copy committed. A conditional write now passes only if it has a deadline, which a resend never has. `resp.TestWhichRequestsMayPassWritesUnderWay`.
- **Two nodes handed their leaderships to each other for ever** (simulator, seed 287763). The root's leader counted the dead node that it was watching among those that should vouch for its clock, so leading the root made it unfit, and handing over made it fit again. Only the members of its ensembles count now. `sim.TestWatchingADeadNodeLeavesTheRootsLeaderFit`.
- **A list of four with two lost members was never repaired, although one of them still answered** (simulator, seeds 182797 and, with a list of two, 473425). The root took both for dead, and so saw no step that could be installed. When there is no other way it now counts on a lost member that is not down. `root.TestALostMemberThatAnswersCanCarryARepair`, `sim.TestALostMemberThatStillRunsHelpsToReplaceItself`.
- **The root could take a decision for committed while a handover was holding it back** (simulator, seed 921871, where a plan then stood still). It went by whether its keys were settled, and a write that has not started leaves them so. It then acknowledged commands early and decided again on the old state, which could have given two views one version; that was never seen. It now waits for the write's outcome. `sim.TestADecisionHeldBackByAHandoverIsNotTakenForCommitted`.
- **`recover --accept-data-loss` failed with "still has a majority"** (`operate.TestARestoreKeepsExpiriesAndNeverRepeatsAVersion`, on two cores). The command reached a refounded root before its first decision, which ran commands before it recorded the lost nodes. It now records them first. `root.TestLossesAreRecordedBeforeCommandsRun`. Our first guess was the fix for seed 182797; that was wrong, but it now counts on a lost member only if the root hears it.
- **Not a bug in the system:** in seeds 758136, 881714 and 903350 the simulator's own operator, which bypasses the planner, put a node that had never started into the root's view. The root no longer does that, and now neither does the operator.
- **The root of three stuck with one empty peer and one lost** (simulator, seed 996826). The same F11 as above, and within the promised faults: one disk of three was lost. The wait had only made it rare, and a short `heal-after` cut the wait to 2 leases in this seed. The election took a founder that was never sealed for a second lost disk. A founding view that ends without an install now says so in every view that follows ([root.md](root.md)). `sim.TestRootFoundedWithoutAMemberSurvivesALostDisk`.
- **Unexplained, once:** `fleet.TestTooManyLostDisksNeedAnOperator` under `-race`, at a load average of 200, could not connect to a live node over loopback within its 1 s. The kernel accepts such a connection without the node, so we suspect the starved test process. The test is unchanged.
- **A held-back root decision outlived its term** (an independent audit, by reading and then a script; no seed reached it). A handover parked the write, the heir decided something else and crashed, and the old leader, elected again, ran the parked write. That undid an acknowledged setting, and gave one view version two lists, which the simulator's checks did not notice; they now notice both (`go run ./test/mutants -run decision-outlives-term`). The write now does nothing outside the epoch that decided it. `sim.TestAHeldBackDecisionEndsWithItsTerm`. Since handovers stopped waiting for their heirs no decision is held back, and that deliberate bug is gone. So that test now passes without the check, which [has another test](u04-a-guard-without-a-test.md).
- **Not a bug in the system:** `operate.TestARestoreKeepsExpiriesAndNeverRepeatsAVersion` reported views going backwards in 4 runs of 103. It gave up a cluster's ports while that cluster's watcher was still polling them, and the next cluster took them. A cluster now lets polls under way finish, and allows no more, before it gives up its ports. An independent check found it as strict as before. `devcluster.TestTheNextOwnerOfAClustersPortsIsNotJudged`, `TestAPollUnderWayWhenAClusterEndsIsJudged`.
- **Not a bug in the system: an outage of about 4 s after a graceful stop** (`tutti chaos --seed 100 --duration 3m`, three soaks, one failed verdict). The test counted the next episode's outage against the `restart` as well. We had suspected the Go client's routes; [chaos.md](chaos.md#outages-that-belonged-to-the-next-episode) has the evidence. `chaos.TestAnOutageCountsAgainstTheEpisodesThatItFellIn`.
- **Writes stopped for over 2 s under 30% loss** (`tutti chaos --each --faults loss`). A lost pull or part was asked for again only after a whole lease, and seals backed off after the first. Seals are now numbered, so that a follower can ask again at each one. `sim.TestARepairSoonMakesUpForLostMessages`, `sim.TestAPartOnItsWayIsNotSentAgain`.
- **The Go client left a healed network unused for over a second** (looked for after the rehearsal, whose 9.4 s it does not explain). It waited for the kernel's next retransmission or SYN. It now redials as the transport does; see [transport.md](transport.md#the-go-client). `client.TestAConnectionThatLosesEverythingIsReplacedBeforeASilentOne`.
- **After a change of leader, sweeping could hold a node's lock nearly all the time** (an independent review). Where keys are swept as they expire, every tick looked again at all the inherited keys that were in their 600 ms of grace. In a trial of the tables alone, 20,000 expiries a second took 96% of a core in 13 ensembles, and 14% in 800. While there are such keys, sweeps are now a quarter of a lease apart, which took 15% and 7%. `ensemble.TestKeysInTheirSkewAllowanceAreNotSweptAtEveryTick`.
- **A flood of writes collapsed the Go client's useful work** (the `overload` benchmark, run again after the fix for rolling restarts above: 65% of the peak, a median wait of 1.8 s and 49,588 unknown outcomes). Its limit counted a node's quick refusals as work done, and was lifted by any gap in the answers, which a swamped node has all the time. `client.TestNeitherRefusalsNorAGapLiftTheLimit`.
- **A log whose checkpoint was late was copied whole for every 256 KiB that it grew,** while commits waited (an allocation profile). `store.TestALogThatOverrunsIsSeldomCopied`.
- **An outbid leader could wait for ever** (simulator, seed 499338 of a million at dc542bd; no answer was wrong). A peer promised a straggling request from an earlier boot of its own leader, and so refused that leader's writes while still supporting its lease. The leader meant to hand over to itself once its writes had committed, but with another peer down they needed the one that refused. It now steps down when that wait runs out. `sim.TestOutbidLeaderDoesNotWaitForAWriteThatCannotCommit`.
- **Not a bug in the system: the history checker let a slow request fire a timer early for another** (an independent review). An abandoned hold, which may take effect at any time, could end a live hold in the model, and a read long before that hold was due could then see the result. The model now remembers that the time must have come. `history.TestCheck`, "an early end behind...".
- **Not a bug in the system: the history checker ran out of time in 2 of 44 seeds** (`tutti chaos --seed 100 --seeds 44`, seeds 127 and 135, at 9f582a2), which counts as a failure. Each group had ten abandoned writes, and defeated the model of before 9f582a2 too. When a search is slow it now tries leaving most of those writes out, which can only find orders that are valid for the whole. Both saved histories are linearizable. `history.TestManyAbandonedWritesNeitherSwampNorExcuse`.
- **Not a bug in the system:** `transport.TestQueueLimits` failed once under `-race` on a loaded machine. Its reader can take over a second to make room for 64 MiB (we measured up to 1.3 s), and the sender gives up a connection that is stuck for one. Growing the buffer less did not shorten the pause. The test now uses a long lease; its assertions are unchanged.
- **`tutti chaos` could not start its nodes on machines whose outgoing ports begin at 16384** (nearly all of 44 seeds, on 11 VMs: "address already in use"). It took ports below 32768 for safe. It now asks the kernel. `devcluster.TestBlocksLieBelowThePortsOfOutgoingConnections`.
- **A node that was shutting down told a new client "max number of clients reached"** (`tutti chaos`, seed 120 at e8dea3f; one reply in 16 million, and nothing was applied). It now says `CLUSTERDOWN`, on which clients go elsewhere. `resp.TestAClientAcceptedDuringShutdownIsToldSo`.
- **A stock client's write applied after it had hung up and read "absent"** (an independent audit, 40 times of 40, with the leader paused for 100 ms). The first fix was incomplete, which the simulator showed in 5 seeds of 1,500 (289, 749, 981, 1138, 1189 at the time): a read could still be ordered before such a write by passing an *earlier* write of another key. See [hang-ups.md](hang-ups.md).
- **A `TUTTI.BY` deadline that had passed was good again after a restart** (the same audit). A deadline now names its clock. `sim.TestADeadlineIsGoodForOneIncarnationOfOneNode`.
- **A leader that could heartbeat but not commit led for ever** (an independent audit). See [stuck-leader.md](stuck-leader.md). `sim.TestALeaderThatCannotCommitGivesWayUntilItIsWell`, `sim.TestARootLeaderThatReceivesNoDataGivesWay`.
- **A restarted leader whose data was cut kept its followers bound for ever** (found by reading, then shown by a script). Its new heartbeats renewed the old boot's support, and it could release nobody. A generation of support is now for one boot, and binds a peer only while it lasts. `sim.TestARestartedLeaderBindsNobody`.
- **A leaving leader whose releases were lost was elected again, twice a lease, for ever** (simulator, lasting faults). Its own poll freed its followers, but did not name its heir. It now does. `sim.TestAnHeirHearsOfItsTurnThoughEveryReleaseIsLost`.
- **No election ended while one peer promised but never confirmed** (simulator, lasting faults). A candidate confirms with the first quorum that promised, and cannot add to it. After a quarter of a lease it now starts again without the silent one, and does the same for a source that sends nothing. This is probably the stall of 450 ms in rolling restarts too, which we have not measured again. `sim.TestACandidateDoesWithoutAPromiserThatGoesSilent`.
- **Two peers passed a leadership back and forth every few milliseconds** (simulator, lasting faults), until gossip told one of them who was now preferred. An heir now waits 16 leases before it hands back to a predecessor that was fit all along. `sim.TestPeersThatDifferOnThePreferredLeaderDoNotKeepSwapping`.
- **The root never recorded a leader that was cut off from the root's leader alone** (simulator, lasting faults). The root's other peers dropped its reports, and now pass them on. `sim.TestTheRootHearsOfALeaderThroughItsOtherPeers`.
- **A follower that was in step kept a repair's draft for ever** (simulator, 1 seed of 40,000). A seal overtook the write that it described, and only a later seal would have ended the repair. `sim.TestALateWriteEndsTheRepairThatItsAbsenceBegan`.
- **Half a hold could be sold, extended or left behind after a change of leader** (an independent review; our own audit had seen it, and we had called it a gap). Keys now end by a replicated [horizon](whole-holds.md). `sim.TestAHoldEndsWholeThroughAChangeOfLeader`, and "a hold ends whole" in `tutti chaos`.
- **Two nodes that received no data sent clients to each other** (simulator, lasting faults). One still took the other, which was set aside, for the leader. No node now sends clients to one that is set aside. `sim.TestNoClientIsSentToANodeThatIsSetAside`.
- **A leader refused growth for ever, although three peers had room** (simulator, lasting faults). It was cut off from two of them, and kept its lease through a full one. That now counts as being stuck. `sim.TestALeaderThatCannotReachThePeersWithRoomGivesWay`.
- **A leader whose writes alone were lost stayed, because its followers were for ever being repaired** (simulator, lasting faults, 1 seed of 60,000). A peer that is copying answers no probe. It now does if the leader's writes keep failing to arrive. `sim.TestEndlessRepairsDoNotExcuseALeaderWhoseWritesAreLost`.
- **A torn block lost acknowledged commits without a word, and a batch of over 4 GiB reopened as corrupt** (an independent review). The log rewrote its last block, and lengths had 32 bits. See [torn-writes](torn-writes.md). `store.TestTornWritesSpareAcknowledgedCommits`, `store.TestWhatIsCommittedCanBeReadBack`.
- **A filling disk killed all five nodes, and deletes freed nothing** (an independent review). See [full-disk](full-disk.md). `fulldisk.TestKeysFillEveryDisk`.
- **With no room anywhere, nodes used up their logs and stalled** (`fulldisk.TestAnotherProgramTakesEveryByteThatComesFree`, three times). The likely causes: a peer that was behind copied state at an election; overwrites were accepted beyond the log's allocation; a restarted node went on in the full one of its two logs. See [full-disk](full-disk.md#only-some-disks-fill). `sim.TestElectionsSpareAnOverfullPeerThatIsBehind`.
- **A follower with a small disk filled it for good** (`fulldisk.TestTwoDisksOfFiveFill`, three times, while that work was under way). First it repaired every ensemble at once, each with two values for a key; then it counted new checkpoints as space that would come back; then its log took the room that the compaction needed. [full-disk](full-disk.md#only-some-disks-fill) has the fixes.
- **A leader whose large packets were lost stayed for over 2 s** (simulator, seed 15714 at dbe9838 and 389706 at dd0b53c; traced by an independent review). Followers ignored probes while their repairs got on. The challenger took that wait for slow disks, and waited twice as long again. Later commits had only changed the first seed's draws. A follower now declines a probe, and the time until it accepts is not counted. `sim.TestARepairThatStopsHalfwayDoesNotPutOffTheObjection`.
- **A candidate that was set aside kept the others from standing for two more leases** (an independent review; seed 396834 at dd0b53c). It went on asking for promises, and each request held the others back for a lease. It now gives up. `sim.TestACandidateThatIsSetAsideStopsCampaigning`.
- **Sweeps used the room that is kept for elections** (an independent review, by reading and then a script). When no node had room even for a client's delete, leaders went on deleting ended holds. Sweeps now wait; holds still end. `sim.TestSweepsWaitWhileThereIsNoRoomEvenForDeletes`.
- **A lone peer with a stalled disk kept every write in memory** (an independent review, likewise). It needs nobody's support, so it kept its lease, and writes that had timed out no longer counted against the limit on waiting bytes. It now takes 32 MiB during a stall, and refuses the rest. Our first fix refused every write at once, and 6 seeds of 80,000 failed (506679 at a243896 is one), because their last writes no longer sat out the end of a stall. `sim.TestALonePeerBoundsWhatPilesUpBehindAStalledDisk`.
- **Four other seeds that failed at dbe9838 were traced by that review,** by applying single later changes to that commit. Seeds 107990 and 112261 are the two nodes that sent clients to each other, and 139698 is the leader that refused growth; 87d4402 mends all three. In 112465 the check counted the first leader as a change.
- **A handover to a node whose disk had just become slow stopped the root for over 2 s** (an independent review; seed 336258 at dd0b53c, 5.7 leases). The heir waits for its own disk at each step of its election, and again for each decision. A candidate now gives way if the others promised half a lease ago and its own promise is not yet on its disk; with that change alone the seed passes at dd0b53c. A disk that slows down after the promise is not covered. `sim.TestAnHeirWhoseDiskHasJustBecomeSlowGivesWay`.
- **Not a bug in the system: the checker ran out of time on the first histories through gateways** (`tutti chaos --gateways 2 --duration 90s`, seeds 1 and 2 at c247b08). A faster search finds both saved histories linearizable. See [gateway.md](gateway.md#chaos).
- **An heir that won its election but heard no acknowledgement was handed the lead again for ever** (an independent review; seeds 576336 and 559746 at a243896, where the root recorded nothing for 13 s). Its followers took its seal for success, and it stopped just before they would have objected. Its release now says that it failed, and it is tried again after pauses that double. `sim.TestAnHeirThatWinsButNeverSealsAQuorumIsNotTriedAgainAtOnce`.
- **A script's hold could end early by one correction of the time** (suspected by an independent review, then proved by a script). A script reads the time before its write starts. If the time was put forward in between, and nothing had been written since the last correction, the timer passed for one of the present clock's. The script is now run again. `sim.TestADraftDoesNotOutliveACorrectionOfTheTime`.
- **An ensemble's version fell when a subscriber changed gateways** (`chaos.TestThroughGateways`, in its first run with subscribers). A gateway's copy had the version of the last watched change, and another's snapshot a later one. Gateways now ask where each ensemble is. See [watches](watches.md#through-a-gateway).
- **Two faulty peers took turns at failing, and the three sound ones never stood** (simulator, seed 5510 at 719ac31: no write for 14.6 leases, and no wrong answer). One lost large messages and so could not fetch; the other had a thin link and could not seal. The first let the others have their turns after each failure, but forgot that as soon as it followed the second. A peer whose fetch has stalled now stands last until it is sealed. `sim.TestAPeerThatCannotFetchDoesNotStandFirstAgain`.
- **A node that was well stayed set aside for over 46 s** (simulator, seed 208478, before slow nodes were first committed). It had been let back early because too many were set aside, and its next trouble counted as a relapse. Only a finished probation counts now.
- **`tutti prefer` returned before its node led** (`fleet.TestALargeCopySurvivesInterruptions`, at 1be885f). The node had been slow, and was on probation. The command now says so, and waits for it.
- **A leader with a full link held the root for six leases** (simulator, seed 427990 at abbc060). Its neighbours waited for a handover whose releases were queued behind its data. They now withhold support at once. The fix changes that seed's story, so `sim.TestNobodyWaitsForACongestedNodeToHandOver` guards it.
- **Unexplained: a cut-off client got no write through for 4.9 s** (`chaos.TestSlice/lasting`, once, with `kind-loss` and `client-cut` on one node, while slow nodes were being built, on a very busy machine). Eight more runs, four of them without that work, passed.
- **A Go client that was far away or short of CPU never went round a cut** (`chaos.TestSlice/lasting` on a busy machine: 4.0 s without a write, while other clients waited 1.4 s). A [race for a path](client-paths.md) was given up after 480 ms, and a trial needs six round trips. The history showed that they took 100 to 400 ms; the cause was inferred from that, then reproduced in a script. A race now has 3 s. Races also took a quarter of a starved client's CPU, so they are now paced by the last winner's time. With four clusters on two shared cores, `lasting` failed 4 times of 4 before, and 1 of 4 after, in the way of the next entry. `client.TestADistantClientGoesRoundACut`.
- **`chaos.TestSlice` took the starvation of its own clients for an outage** (`lasting` and `lags`, 4 to 6 s without a write, on a busy machine). The first failure kept no logs, so this is the cause of failures that look the same. Two clusters whose clients shared a process failed together, with one gap across several episodes, while others on the same cores went on. Most writes were refused as too late to start. With six clusters on two shared cores, the longest gap was 49 s when the test's process had two threads, and 6.0 s when it had eight, which it now has. That load is still too much: 12 runs of 12 failed with two threads, and 9 of 12 with eight. A cluster with its clients needs about two thirds of a core. We also let the Go client remember that a node needs a longer time to start writes, saw no gain above the noise, and dropped it.
- **`tutti recover --accept-data-loss` reported failure, probably after it had succeeded** (`operate.TestARestoreKeepsExpiriesAndNeverRepeatsAVersion`, once). The log shows the root being elected again just before. A command is then sent again, and this one was safe to repeat only until the ensembles were whole; after that it said that they "still have a majority". It now carries the generation that the operator saw. We did not see the failure again on real processes. A second way to the same message, found by reading, is mended too, without a test: the command waited only for the losses that its own node knew of. `admin.TestAcceptingALossCanBeRepeatedAfterTheEnsembleIsBack`.
- **Two candidates that could not win took every turn** (simulator, seed 229716 at a14ada5). Each was given promises and lost the answers, and after each the turns began again, so the three sound peers never stood. Later commits had only hidden it. Such a candidate now stands last; with that change alone the seed passes at a14ada5. `sim.TestTwoCandidatesThatCannotWinDoNotTakeEveryTurn`.
- **Seed 202365 at a14ada5 is the challenger that took a repair for a slow disk,** as in seed 15714. It passes at 487cd8c with only the changes of a243896 to probes. In that run one write gets through, and the next takes 3.8 leases.
- **Unexplained: seed 37476 once reported no progress,** on a commit that was not recorded. It passes at 83eb0a9, 11a64a9, df87ad4, dd0b53c, d73bb9c, 487cd8c, a14ada5 and a243896, so there is no trace to read.
- **Unexplained: `TestARollingRestartFailsNoRequest` failed once, when one node took 7 s to start.** The message was lost. A slow start alone does not do it: with two nodes kept down for 7 s each, on a busy machine, both tests of that name passed 3 times of 3. We guess that whatever held up that node, such as a stall of the shared disk, held up the others too.
- **Five nodes on two cores never elected anybody** (an independent audit, at 13fb280). Thousands of elections timed out in each other's queues, and were all tried again. See [election-storms](election-storms.md). `sim.TestANodeWhoseElectionsAreSlowStartsFewAtATime`.
- **Open: under the race detector, a cut-off Go client can still go unserved for about 5 s** (`chaos.TestSlice/lasting`: 5.4 s once before the changes to races for a path, and 4.9 s after them, in `go test -race -short ./internal/chaos` on two cores of a busy machine). No answer was wrong, and the other clients were served in time. Neither run kept its history, so the cause is not known. Without the race detector, on two cores, the package passed. At 19f91e9 we tried 44 more runs under the detector on two cores, and this did not come back. The 26 beside another cluster or three busy loops all passed. Of 18 with up to three clusters at once, two failed in another way: *every* client waited 4.1 and 6.6 s during `small-mtu`, while the median write took up to 1 s. In the second, an ensemble had no leader from when its leader was set aside until after the fault ended. A script gives the same result, and so the likely cause: drop a leader's large packets, give it a large write, and make the other four take a lease or more over each sync. A candidate does without the set-aside node's promise for only about a lease. It then takes that promise, which has the highest mark, cannot fetch its state, and starts again, for as long as both faults last. With syncs of 0.9 leases there is a new leader in 1.5 s. This is not yet mended: it waits for the redesign of the rules of leadership.
- **Not a bug in the system: `e2e.TestFailoverWhileTheRootIsDown` failed once** (at 63cc5a7). It noted the leader, killed three of the root's peers one by one, and later required the metadata to name the same leader. The logs show that the leadership was handed to its preferred peer while those kills were under way. It now notes the leader once the root is down.
- **A leader handed over again and again to an heir that could not win** (simulator, seed 1121687 at b665070, the only failure of 160,000). The leader had itself once failed as an heir, and that old record kept the new failure from being noted. `sim.TestALeaderThatOnceFailedAsHeirStillDoubtsItsOwnHeir`.
- **Once all five peers had stood in vain, two that could not win took every turn again** (an independent review, at b665070). Standing last now wears off as the others have their turns. `sim.TestSoundPeersGetATurnAfterAllHaveStoodInVain`.
- **A node with a thin link passed its own probes, led the root again, and stalled it** (simulator, seed 2133011 at 21efe70, the only failure of 152,000). It was set aside a second time after 1.2 s, which at that seed's lease is 7.1 leases and over the check's limit. No answer was wrong. The trace shows why. A probe for returning has 16 KiB, and is allowed a whole lease on top of the time that a link of 8 Mbit/s would take. This link had 1.75 Mbit/s, and passed in 90 to 170 ms of the 250 allowed. Back in the lead, the node sent writes of up to 48 KiB for another ensemble, and the root's waited behind them. Each late commit started its wait for being called stuck again. The seed has told another story since. Every [return](few-rules.md) now takes a probation and a probe of 64 KiB.
- **A node with a thin link was handed its leaderships back again and again** (simulator, seed 188997 at 42e389d, the only failure of 100,000: twelve changes of leader in 40 s). Its heartbeats queued behind its data only while it led, so it lost its leases, seemed well at once, and was preferred again four leases later. Nothing counts a lost lease against a preferred leader. No answer was wrong. Any loss of the lead now earns a [rest](few-rules.md#one-penalty).
- **Two overfull followers filled their disks for good after a restart** (`fulldisk.TestTwoDisksOfFiveFill`, on ten two-core VMs of ten, with the first rule for [proving them](learners.md#the-smaller-stalls-of-the-same-review)). They copied all that they had sat out. `sim.TestAnOverfullFollowerThatIsFarBehindDoesNotFillUpToBeProven`.
- **Not a bug in the system: `transport.TestASlowFrameIsNotIdleness` failed under the race detector** (at b665070). Preparing its frame took 0.5 to 1.5 s there, and the test allows a connection 0.4 s of idleness, so it was rightly closed before a byte was sent. Keeping the connection in use meanwhile still failed 2 of 12 runs with three on one core. The test now runs on a simulated clock, with the same sizes and limits. An independent check found that this first missed two of six deliberate bugs that the old test caught; it now catches all six.
- **Not a bug in the system: a frozen node died of SIGHUP in one run of an independent audit** (at 9765b18). The signal came when the shell command that had started the run ended, and a frozen `sleep` dies in the same way. No answer was wrong. See [audit.md](audit.md#repeated-after-the-last-fixes-to-elections).
- **A wiped node's replacement was given no peers** (`fleet.TestPowerCutWithOneDiskWipedNeedsNoOperator`, once, at 2146b1d, under the race detector on an overloaded machine). Nothing was lost and every ensemble served, but the lost peers went to the other nodes, so an operator would have had to rebalance. The root's wait for a replacement was only in its leader's memory, and that leader changed in the same second. A script showed the same result, and a new leader now starts the wait again. `sim.TestAReplacementGetsItsPeersThroughAChangeOfTheRootsLeader`.
- **`resp.TestASlowScriptMakesProgressOnAHotKey` failed once** in the same run. Its script passed the limit of 50 ms, which is wall time, and was stopped having changed nothing. So a starved node could refuse a script that would otherwise fit. That limit is gone, now that [steps bound the time](lua.md#steps-bound-the-time).
- **Best available said "sold out" beside a free seat, and gave a reused order another fan's seats** (an independent review, at 19f91e9). It believed a map and a receipt that any plain command could make stale. See [best-available](best-available.md#the-second-design-share-searches-and-cache-nothing). `seating.TestBestAvailable`, and `TestAReusedOrderBuysOnlyWhatItHolds` for each example.
- **The box office sold more than the fan agreed to, and its database took a seat in two orders** (an independent review, at 19f91e9). A payment named only the order, to which another tab could add. See [box-office](box-office.md). `TestAPaymentBuysOnlyWhatWasShown` and `TestTheDatabaseRefusesASeatInTwoOrders` in `examples/boxoffice`.
- **A node whose disk another program had filled stayed full and stalled after every key was deleted** (`fulldisk.TestAnotherProgramFillsEveryDisk`, on one of 14 fresh machines, at 19f91e9). The store gave up all its ballast at once, while that program was still writing. See [full-disk](full-disk.md#the-ballast-was-given-away). `store.TestTheBallastOutlastsAProgramThatIsStillWriting`.
- **A follower with a small disk filled it for good in one last burst** (`fulldisk.TestTwoDisksOfFiveFill`, twice, while that was being mended). Logs that awaited their checkpoints did not count against the room to grow, and an overgrown log was not cut when room was shortest. `store.TestTheLastBurstOfGrowthLeavesRoomToDelete`.
- **`store.TestAStoreWithNoRoomAtAllStartsAndRecovers` failed once;** [a likely cause](t06-room-lags-behind-the-disk.md) was mended later. We do not have the message. At 19f91e9 it then passed 2,610 times of 2,610 on one or two overloaded cores, 30 of them under the race detector. By reading we found one way for it to fail: an overgrown log was deleted and made again, and if the disk filled just before, the new one had no space. Logs are now cut in place. `store.TestALongLogIsCutButKeepsItsAllocation`.
- **One long shortage kept the ballast from the next** (an independent review, at 428f2d3). The pause between pieces that are spent in vain was never forgotten. After an hour of it, one such piece a day later paused the rest for 109 minutes. The pause now ends when the ballast grows again. `store.TestBallastIsSpentPromptlyAfterAnEarlierShortage`.
- **No fault test ever cut a log** (the same review). The fault injector's files had no `Truncate`, so the store silently left their logs long, and no power cut met a cut one. `fault.TestPowerCutUndoesATruncationThatWasNotSynced` and `store.TestACutLogKeepsLaterCommits`.
- **The examples confirmed one seat to two callers who shared an order id,** if one asked for a part of the other's hold (the same review). The value of a sale now has the number of its seats. `TestAReusedOrderBuysOnlyWhatItHolds` for each example.
- **A deep pipeline was closed instead of slowed** (`resp.TestADeepPipelinePaysBySlowingDown`, on one of ten two-core VMs). Its memory was recalled while it waited for the cluster, which was then held against it.
- **A gateway took 2.7 s to answer, against a promise of 1.5** (an independent audit). A command whose reply was too large for its first try got its whole time again for the second. `gateway.TestAskingAgainForALargeReplyWinsNoMoreTime`.
- **A request that arrived just after a shutdown had begun was still run** (`resp.TestShutdownAnswersWhatIsInFlight`, on one of 20 two-core VMs). It was answered rightly. The shutdown had closed one connection, and had yet to interrupt the read of the other.
- **The Go client said "unknown" of a write that an ensemble without a majority had only refused** (`e2e.TestRefusalsWithoutAMajority`, on three of 20 two-core VMs). It had sent the write again in the last moments before its deadline. That cause is inferred from the times, and a script gives the same result. It now waits out that time, unless a new leader appears. `client.TestAWriteToAnEnsembleThatIsDownIsKnownNotToHaveApplied`.
- **Probably not a bug in the system: `operate.TestMemoryLimitRefusesGrowthButNotReadsOrDeletes` found its first key absent** (once, under the race detector). The test went on after a write that failed, did not record that, and then expected the first key. With 24 such clusters on two cores the first write did time out three times, and no acknowledged key was ever missing. The test now reads every key whose write was acknowledged, and compares the whole value.
- **`tutti prefer` again returned before its node led** (`fleet.TestALargeCopySurvivesInterruptions`, on two of 20 two-core VMs). The node's probation ended just as the command's first wait did, so the command found nobody set aside, and did not wait for the handovers that followed. It now looks before that wait too.
- **A gateway held large replies in memory that its budget did not see** (`clients.TestAbuseOfAGateway`, on two of 20 two-core VMs: growth of 1,001 and 1,042 MB, against a limit of 1,000). Heap profiles showed 163 MB in the Go client's read buffers. Each connection for costly requests grew a new buffer for every large reply, and kept it alive while idle. Readers now share their buffers of up to 2 MiB. That alone left peaks of up to 869 MB, since a 31 MiB reply was charged once and held twice. The part beyond 2 MiB is now charged twice until it has been copied, so the budget fits one such reply on its way in, where it fitted three. Long lists of arguments also get their room in one step. On two cores the growth was 923 to 998 MB in three runs, and is 581 to 714 in six. Beside a busy loop it was 932 to 962, and is 630 to 695. A node's is 544 to 631, with or without the loop. About 250 MB is still live, mostly the budget and the 10,000 connections, and the collector doubles that. In three alternating runs, `GET`s 64 deep through a gateway ran at 863,000 to 943,000 a second before, and 938,000 to 943,000 after.
- **Open: `chaos.TestSlice` saw outages of 4 to 5.5 s on two of 20 two-core VMs** (`lags` and `lasting`, at 2a706e8). No answer was wrong, and no logs were kept. Terms did not then grow after stalls, which may be why. With a whole cluster and its clients on half a core, `lags` collapses for 20 to 90 s about twice in 64 runs, before and after the redesign of the rules. Every process is then starved, the test's too, and we have not found what feeds that.
- **Open: `chaos.TestSlice/lasting` saw an outage of 6.2 s on one of 20 two-core VMs** (at 00e3daf, again during `small-mtu`). So the terms were not the whole cause. The redesign had also dropped the rule that a stuck leader stops as soon as its node is set aside, which cost a term each time. That is back, but has not been shown to be the cause.
- **A leader with a thin link and a fair queue took no write for 6.0 to 6.9 leases,** where 5.7 are allowed (simulator, seeds 547743, 558319, 634869, 646394, 844677 and 884307, the only failures of 360,000 at 00e3daf). No answer was wrong. It was found slow late, and never found stuck, because it went on committing writes that had timed out. See [few-rules](few-rules.md#means-against-means). `sim.TestSeedsThatOnceFailed`.
- **Open: `e2e.TestRefusalsWithoutAMajority` again got "unknown" for a refused write,** once in 80 runs on two-core VMs since the fix above.
- **Open: a flood of 1 MiB writes causes elections on four shared cores** (two independent audits, before and after the redesign), and 7 to 28 requests of other clients fail. On twelve cores it did not, until a third audit ran while other tests overloaded the machine. That one had 3,143 requests refused, and gateways that took up to 2.7 s. With a node frozen too, the gateway took up to 3.1 s to answer the flooding client.
- **Probably not a bug in the system: a restored hold seemed to have 50 ms too little left** (`operate.TestARestoreKeepsExpiriesAndNeverRepeatsAVersion`, twice, on busy machines). The test compared a node's time left with its own clock to the millisecond, but a node's time of day is promised only to 250 ms. It now checks the stored time of expiry exactly.
- **Open: `e2e.TestAClientThatHoardsMemoryFailsNoRequestOfAnother` failed once** in 100 runs on two-core VMs. Beside half-sent requests at a gateway, one script of the polite client got `TRYAGAIN`. That machine was still running the end of another suite.
- **Elections waited for the state of the leader that had just been set aside** (`chaos.TestSlice/lasting` during `small-mtu`, at f0aa786, with six clusters on two cores). That leader has the highest mark, by a write that it cannot send. A candidate was meant not to ask it, but did if the heartbeat that said so came after the release, if promises took over D/2, or if a late confirmation made it start again. The fetch then cost D, or 2 D and another candidate. A candidate now asks everybody, and leaves such a source as soon as the others have confirmed as a quorum. In runs of that episode side by side, outages of over 3 s fell from 10 of 283 to 5 of 284, and the longest from 4.1 to 3.4 s. The median stayed at 1.75 s. `sim.TestAnElectionDoesNotWaitForTheStateOfANodeThatIsSetAside`.
- **Open: under the same load, a cut-off Go client still goes unserved for over 4 s in about one episode of 100.** Its process is starved, so every node seems silent and gets a race. A trial then takes 0.3 to 1.4 s, the tunnel is taken after up to 3.5 s, and writes miss their 200 ms to start.
- **Open: in `lags`, a starved leader on a busy machine can keep its lease and go unaccused for over 2 s.** The other victim's norm is high, so all three sound nodes must accuse it at once. A round without any answer counts as no lag, and a silence of D clears its record.
- **Open: `lags` collapses for minutes with seven clusters on one core, and not with five.** In the run that we read, syncs took over 2 D again and again, so nodes counted as stalled and candidates gave up before they had their promises. It also happens with the client's races switched off, though later.
- **Not a bug in the system: seed 1184271 reported the root out for 6.0 leases.** The root committed again after 4.25. The checker tried it only once in a lease, and two of its tries fell into the election and a handover of 30 ms. It now tries again soon when it finds no leader, as it does for other ensembles.
- **Unexplained: a test's connection over loopback again took more than its 1 s** (`fleet.TestForgetfulPeersMakeNoMajority`, once, under the race detector, at f7cf0a2). The node was running, and the kernel accepts connections without it. The machine had counted one connection dropped by a listener since it started, and TCP tries again only after 1 s, so that may be this one. The test is unchanged.
