# L55 again: a restart loses the time for which the disk was stalled

The simulator found this, with `go test ./lab/sim -run TraceMarket -seed 473`, which is outside the fixed slice. It is open.

An ensemble's only peer last synced at 2.84 s, and then its disk stalled. It went on leading until it was stopped at 5.04 s, and started again at 5.31 s. Its odometer resumed from the last sync, so its timers lost 2.42 s. The guarantees allow the time for which it was down, the election, and about a second. They do not allow for a stalled disk, although [the check's own entry](l74-late-holds-passed.md) says so. The check is right, and stays as it is.

The loss grows with the stall. No hold ends early.

| Option | Why it is no fix |
|---|---|
| Save the odometer more often. | The disk takes nothing. |
| Stop leading once the disk has stalled for a second. | The check would pass, since the gap in service would be longer. The hold would end just as late. |
| Ask the system clock after the restart. | A wrong one would end holds early. That is also why an outage is not counted. |
| Go on from the oscillator, if the machine has not rebooted. | It would help where only the process restarts, but not after a reboot. It was not tried. |

The disk is the same after a long stall as after a crash at the stall's start, so a node that has rebooted cannot tell the two apart.

`TestKnownL55ARestartLosesTheTimeForWhichTheDiskWasStalled` shows it: after a stall of 5 s and an immediate restart, a hold is there 3 s after its time. Without the stall it is gone.
