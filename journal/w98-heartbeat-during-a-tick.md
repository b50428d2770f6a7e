# W98: a heartbeat that came during a tick ended holds early

A review found this while [L55](l55-stalled-disk-and-restart.md#queued-writes-and-a-restart) was being fixed. No seed had, and it has not been seen on real processes.

**The cause.** A follower works out a reading of the elapsed clock from its leader's last heartbeat. That is safe only if its own odometer was read after the heartbeat came. But a tick read the clock first, and then collected what the Heart had heard. The Heart runs by itself. So if the Core was held up between the two, and gave its own campaign a promise in that tick, its clock gained almost as long. Every hold in the ensemble then ended early by that much. In a script, 67 ms of delay ended a hold 61 ms early.

**The fix.** A tick collects first, and then reads the clock, as every other step has its input before it begins. That costs nothing.

| Other options | Verdict |
|---|---|
| Note a second reading of the odometer with the heartbeats. | Built, and it passed. But it left the other messages that travel with heartbeats dated before their arrival. |
| Read only the step's odometer again. | Not built. A leader could then end a hold by a later time than that at which it had checked its lease. |

**The test** is `sim.TestAHeartbeatThatComesDuringATickEndsNoHoldEarly`, and the planted bug is `heartbeat-dated-too-soon`.
