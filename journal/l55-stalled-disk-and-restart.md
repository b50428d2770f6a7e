# L55: holds ended late after an outage

An audit saw holds 2.0 to 2.3 s past their time, after most of an ensemble's peers had been down for 3 s. The simulator found a second way, with `go test ./lab/sim -run TraceMarket -seed 473`. There an ensemble's only peer last synced at 2.84 s, and then its disk stalled. It was stopped at 5.04 s and started at 5.31 s, and its timers lost 2.42 s.

Both had one cause: a node's odometer went on from its last sync. That is fixed where only processes restart. It is open where machines reboot, and the last section shows that it must be.

## The fix

The machine's oscillator outlives the process. So each batch now saves a *waypoint* with the odometer: the oscillator's name, its reading, and that of the system clock. The name is a hash of the kernel's boot id and the offsets of the time namespace. A node that starts under the same name adds the time since the waypoint. That is no more than has really passed since the batch, whichever batch it is, so it is safe for an old disk too.

| Option | Verdict |
|---|---|
| Save the odometer more often. | A stalled disk takes nothing. |
| Stop leading once the disk has stalled for a second. | The check would pass, since the gap in service would be longer. The hold would end just as late. |
| Ask the system clock. | A wrong one would end holds early. |
| Go on from the oscillator if the boot id is the same. | Virtual machines that were cloned while they ran share a boot id, but not an uptime. One disk that moved to an older clone would end holds early, since the highest reading for a mark wins. |
| Prove the machine by the runtime directory. | That is off by default. |
| **The oscillator, but no more than the system clock has moved** | Chosen. A hold would end early only if a disk moved to an older clone whose system clock was ahead too. A clock that is set back between the last sync and the start costs that much, and at most what every restart used to. |
| After a reboot, add the machine's uptime. | The disk may have come from another machine. Containers share a machine id with their image, so that cannot tell. |

The record is new, so it is written only from cluster version 2 on. It adds about 25 bytes and two readings of the clocks to each sync.

Five real nodes were killed for 3 s under a hold of 12 s. It ended 3.84 s late with 0.3.0, and under 7 ms late now. Seed 473 passed with its check unchanged. The scripts are in `lab/sim/waypoint_test.go`, and the planted bugs are `restart-stops-the-odometer`, `odometer-trusts-another-boot` and `odometer-trusts-a-clone`. A simulated reboot now puts the oscillator an hour ahead, so that every seed notices if it is trusted.

## Fresh seeds

Six of 33,000 fresh seeds of `TestSeeds` had failed with "late expiry". The fix above cured three.

One was another bug (seed 199822099). A heartbeat carries its node's mileage, so that followers can [make up for writes that had queued](elapsed-clock.md#writes-that-queue). But that was the mileage of the Core's last tick. A leader's Core stuck, its heartbeats kept its lease, and its last write arrived 1.7 s late, so all of that was lost. The Heart now reads the odometer itself. `TestALeaderThatHasStuckMakesAHoldNoLater` shows it.

In the other two (199791509 and 199811518) a node saved nothing for seconds, because its disk or its Core was stuck, and then its machine rebooted. That cannot be fixed, so the check was wrong to forbid it. It had allowed a second whenever the new leader had restarted. It now allows that second, and the time for which the disk was behind, but only for a node that could not use its waypoint, and that leads or had data which the new leader lacked. A plain restart gets nothing.

## Queued writes and a restart

In seed 281265641 a follower restarted, and so forgot its leader's clock, which only a seal brings. It then took two writes that had queued for 3.5 s. The next election chose that state, and its reading with it.

The mistake was to save a reading that was known to be old, and to rely on memory to improve it before a promise. So a restart *after* a queued write or seal lost as much, which no seed had found. Now a follower takes writes only from a leader that has sealed it in this boot, and it improves each reading as it takes it. No format changes.

| Option | Verdict |
|---|---|
| An old leader that stands again keeps its own clock. | Not built. It cures that seed, but nothing once the leader has died. |
| Save the leader's clock with the mark. | Not built. It needs a new format, and the heartbeat is forgotten too. |
| Refuse such a write only if a heartbeat has been heard. | Not built. When a cut ends, the writes may be handled before the heartbeats. |
| **A seal before any write, and the heartbeat's reading at once** | Chosen. To the leader, a refused write is a lost one. |

The first version failed `TestStartedNodeWaitsOutItsOldSupport`. There a restarted follower gets its leader's writes but no heartbeats. It now needed a repair, and asked for none from a node that seemed down. So a follower now answers a seal with a pull even then. The test is unchanged.

`TestAQueuedMessageMakesAHoldNoLaterThoughTheFollowersRestart` has the three orders. Its holds were 2.7 to 3.0 s late, and are now under 0.1 s late. Each write costs a follower one more look-up in a map. In nine runs each, taken in turn on a busy machine, `core.BenchmarkWrite` took 7.3 to 11.0 µs before and 8.4 to 14.1 µs after, with medians of 9.6 and 9.4.

A follower can go only by the heartbeats that it has taken in. If those had queued too, and it restarted before the next message from its leader, that time was still lost: a hold ended 3.02 s late after a queue of 3 s.

Release 0.5.0 closes that. A follower now saves a copy that gains over half a lease whenever it ticks. An idle one does not tick, so the node watches how far ahead each neighbour's odometer seems, and ticks its peers when that has risen by as much. Looking only for a gap between two heartbeats would miss a queue that drains slowly. Saving at every heartbeat would cost a record for each ensemble. `TestFollowersThatRestartKeepTheTimeOfQueuedHeartbeats` is the same story.

## What no design can fix

A hold must never end early, whatever the system clocks do. So if two runs look the same to every node, and the hold still has time left in one, it must stay in both.

**A power cut.** In one run, every machine is off for an hour. In the other, they reboot at once, and their system clocks come up an hour ahead. Disks, oscillators and clocks are the same in both. The hold is alive in the second, so it is an hour late in the first. `TestLimitAHoldEndsLateAfterAnOutage` shows that. A suspend is the same, since the machine measures it by a clock that can be set.

**A stall before a reboot.** The disk is the same after a long stall as after a crash at the stall's start. `TestLimitARebootLosesTheTimeForWhichTheDiskWasStalled` shows that.

**A change of leader.** In one run, the write of a hold takes 10 ms to reach the followers, and the leader then dies. In the other, the leader is suspended for 10 ms just before it stamps the hold, and the write takes no time. The followers get the same bytes at the same times. So the delay of the leader's last message is always lost.

One case is not covered by this: all of an ensemble's peers reboot while other nodes run on. Those could say how long ago they last heard a peer's mileage. But the peer's oscillator may have stood still between that heartbeat and its last write, so the answer is safe only if it saved nothing afterwards. In a sale it always has, so this was not built.
