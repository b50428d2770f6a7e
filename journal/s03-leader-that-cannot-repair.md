# S3: a leader that could repair nobody stayed

**How it showed.** The leader's link lost large packets, which small writes did not notice. Two followers rebooted, a minute apart, and stayed unproven. One write of 2,000 bytes then
stopped the ensemble until the link was mended (earlier measurements).

**Cause.** Only a leader that could not commit gave way. By the time that this one could not, no election could do without its vote, and so without a write that it could send to nobody.

**Fix.** There are two parts.

- **It hands over early** (`ensemble/stranded.go`). If its repair of an unproven or added member gets nowhere for four leases, it asks its followers to probe that member, and hands over to one that gets
  through both ways. If the fault is the member's, nothing moves. A member that the leader cannot even hear is known to live by its polls, which the followers pass on.
- **It withdraws the write if that comes too late** (`ensemble/withdraw.go`). A stuck leader that the others cannot do without takes back its uncommitted writes as it stops. Only a leader counts
  acknowledgements, so this is like a crash before those writes reached its disk. No unproven peer is counted, and no lease is cut short.

At first such a leader also stopped when no other could do better, because no probe can reach a proven quorum without it. Now its heartbeats say that it would withdraw, and the followers' probes then take answers from unproven members too, whom the
election would prove. A probe only decides who stands, never what is committed. If nobody objects, the leader withdraws and is its own heir, so the ensemble goes on and the lead stays
(`sim.TestALeaderThatWithdrawsStaysIfNoOtherCouldDoBetter` and `sim.TestALeaderThatWithdrawsGivesWayInTimeIfOthersCouldDoBetter`; `withdrawal-gives-way` and `withdrawal-unchallenged`).

At first only a follower that was fit to lead could be the heir, since any other handed the lead straight back. Now one that is only draining or just full *stands in* if no fit one gets through, and keeps the lead for as long as the repair gets on.
Only the follower knows why it is not fit, so one that may not stand in reports nothing (`sim.TestAFollowerThatIsNotFitStandsInToRepairAMember` and the others in `standin_test.go`; `nobody-stands-in`, `stand-in-…` and `stopping-node-stands-in`).

**Tests.** `sim.TestALeaderThatCannotRepairAPeerHandsOver`, `sim.TestALeaderStaysIfNoOtherWouldRepairAPeerBetter`, `sim.TestALeaderThatNobodyCanDoWithoutWithdrawsAWriteThatItCannotSend` and those beside them in
`majority_test.go`, with the planted bugs `stranded-…`, `never-withdraws`, `withdraws-…` and `large-write-not-remembered`. The seeds check that a withdrawal leaves exactly the state that its mark names. `sim.TestHardships` reboots sound nodes beside a faulty one.

**What failed.** A sketch handed over blindly once two members were behind, which does nothing for one and moves the lead for a member's own fault. An independent review then broke the first versions of the fix:

- Repairs that only waited their turn on a slow link were taken for stranded: 1,276 changes of leader for one reboot. Progress is now judged for the whole node, and few probes are sent until one gets through.
- A member that lost large packets outwards passed the probe, so the lead went round for ever. The answer is now a probe too.
- Ensembles in which the member was already proven used up those few probes. The member now says so, and is not asked again.
- The large write could come just before the two reboots, when nothing was being remembered. Writes of over 512 bytes now always are.
- A member whose vouching seal was lost went on acknowledging writes, which passed for progress (seed 95000635 of `TestHardships`). It no longer does (`sim.TestALeaderWhoseVouchIsLostHandsOver`; `unproven-acks-hide-a-stranding`).
- A leader whose requests to reach a member were lost took that member's polls, which followers pass on unasked, for answers, and so stayed (seed 1142 of `TestHardships`). Those no longer count
  (`sim.TestALeaderWhoseRequestsToReachAMemberAreLostHandsOver`; `polls-pass-for-answers`).
- Probes that took answers from unproven members set a sound leader aside for a follower's fault, although those members had acknowledged its write too. Such a leader now asks for no such probes
  (`sim.TestASoundLeaderThatWithdrawsIsNotSetAsideForAFollowersFault`; `withdrawal-blames-the-leader`).

An independent check then let probes reach a member, and nothing over 20,000 bytes. Every follower seemed able to repair it and none was, so the lead went round for ever. With stand-ins that happened among full nodes too, where it had stood still before.
Larger probes would cure only that one fault. Instead, a peer that has led and left a member stranded does not offer itself again for 90 s, and for twice as long after each further failure
(`sim.TestTheLeadComesToRestIfNoHeirRepairsTheMemberEither` and `sim.TestAnHeirThatFailedTriesAgainAfterAPauseOrAReboot`; `failed-heir-…`).

**What remains.** Each of these has a test that is expected to fail.

- If the faulty leader restarts in the second or two before it withdraws, it no longer knows that the write is uncommitted. With two other peers unproven the ensemble then waits for the link
  (`sim.TestKnownS3ALeaderRestartsWithAWriteThatItCannotSend`). No election can safely drop that write. Had the two acknowledged it, and then come back with old disks, all five disks would be just the same, and a client would have been told that it was done.
  The leader could tell the two apart only by syncing every commit before it answers, which would double the time of a write.
- The same holds if a node's uncommitted writes have replaced over 16 MiB (`sim.TestKnownS3ALeaderCannotWithdrawAWriteThatReplacedOver16MiB`). One write may replace any amount, so any bound can be passed, and without one a client could use up the node's memory.
  Refusing such writes would fail honest deletes on sound links. We tried leaving out of the bound what a write frees, since the node had that memory anyway, and the test passed. But a withdrawal must put all the old values back on disk
  in one batch. After a short delete of many large values that could fill the disk, or pass the store's limit of 1 GiB for a batch, which is worse than the wait. So that was not kept.
- A stranded member waits if no follower may even stand in (`sim.TestKnownS3AStrandedMemberWaitsIfNoFollowerMayStandIn`). As a leader, one that is overfull could not sit writes out, one without the time would refuse holds,
  and one that is set aside would break the promise that slow nodes do not lead. Each is worse than the wait, during which the ensemble serves.

**Cost.** The peer protocol's version goes from 4 to 5, so **upgrading from 47501fc needs all nodes stopped together**. Later fixes of W5, R2 and A14 raised it to 6, once an independent check had shown that their messages were misread without that, and a further fix of W5 to 7. This fix leaves the disk's format unchanged. A leader that withdraws and stays needs a new epoch, which takes as long as a handover.
A reboot beside a bad link costs two handovers in each
ensemble concerned. If probes pass and no follower can repair the member, it costs up to two for each follower, and as many again after each pause. If only such a follower's link is then mended, the member waits for the pause to end, 24 minutes at most.
Large writes, and all writes while a member is missing, cost one more lookup for each key.
A node that is full or draining may lead for the length of a repair, up to 90 s at a time.

An independent check measured what the heirs' pause costs. After a fault of 30 s, with every link but the leader's mended, the member stayed behind for 67 to 82 s more, where it had taken 1 to 3 s. A lead that goes round for ever is worse, so the pause stays.

## An early end to the pause

The pause was blind because the probe was smaller than what had been lost. A peer that fails now notes the size of the last step that it served. During its pause it probes with that size and 16 KiB more, and if that passes it has one more try.
Should it fail again, it sits the pause out, so the lead still comes to rest. No message changes.

After faults of 30 s and of two minutes, the member is now proven within 15 s of the mending. After the longer one it used to take over two minutes
(`sim.TestAnHeirThatFailedTriesAgainOnceItsLinkCarriesWhatItLost` and `sim.TestTheLeadComesToRestIfEvenLargeProbesMislead`; `mended-heir-waits` and `endless-retrials`).

The cost is larger probes, which come out of the node's allowance for probes. If even those mislead, the lead moves 11 times before it rests, in place of 6. We thought of giving the second try only once a large probe had been seen to fail, which would save those.
But a link that was mended before the first large probe would then bring the whole wait back.

A fault that no probe shows, such as one that loses messages by their kind, still costs the pause (`sim.TestKnownS3AMemberWaitsOutThePauseOfAnHeirThatFailed`).

## A repair that gets through, while the writes do not

Seed 61302123 of `TestHardships` lost the leader's writes to a member, but not the steps of its repair. The repair then got on for ever, and the member never counted as stranded.

We first tried to stop counting steps as progress once eight times the state had been sent, as for a [move](s07-moves-that-stand-still.md). Small steps take too long to add up to that, and the test still failed.
Under heavier writes the member was proven after 28 s, but when it got no writes from anybody, the lead moved three times in a minute for nothing. A lower bound would take a member that is merely slow for a stranded one.

The leader cannot tell those two apart, but the member can. Writes travel ahead of the step that tells of them, so one that has not arrived by then was lost. After 32 such steps with no write between them, the member
numbers its requests as if each began a new repair, which leaders already take for no progress, and answers probes although it is copying. No message changes, so it also works under a leader of 0.3.0.

The member is now proven after 4.8 s in the simulator. If nobody's writes reach it, no probe does either, and the lead stays
(`sim.TestALeaderHandsOverIfItsRepairGetsThroughButItsWritesDoNot` and `sim.TestALeaderStaysIfNobodysWritesReachAMemberUnderRepair`; `unfed-repair-passes-for-progress`).
A link that loses only some of the writes is not noticed in this way. That repair ends once a pass has lost none.
