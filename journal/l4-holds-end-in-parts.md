# A hold across slots ends in parts

A review found it. One request held 12 seats with one `PX` while a node paused for 1.5 s. Later an atomic `MGET` showed 9 free and 3 held. It is still open, and `TestKnownL4AHoldAcrossSlotsEndsInParts` shows it. No seat ends early, and a confirm of such a hold fails as a whole.

Each slot starts the timer at its own prepare, on its own ensemble's clock. These fixes were weighed.

| Option | Verdict |
|---|---|
| Start all timers from one instant, such as the decide. | It narrows the gap and cannot close it. Ensembles compare clocks only to within a message's delay, and each clock falls behind by an unknown time at an election or a power cut. |
| Let each key wait through a window around its end. | The same: no window is known to cover the other slots' ends. |
| End the hold by a request across slots, and let its keys wait for that. | This is right, but only if no slot ends its part alone. So a sound ensemble could not free a seat while any other slot of the hold was out of reach. That breaks the promise of how late a hold can end, which is 0.15 ms and 0.04% without faults: less than one commit. Each key would also have to store where the others are. |

So holds across slots can end at one instant, or each on time, but not both.

## The window, tried

The second option was later built, in the commit "kv: try hiding a key for a window before its end". Each cell is of 150 `MGET`s around a hold's end, in one simulated run. One of its prepares was always 100 ms late.

| Window | No other fault | One ensemble is down for 1.5 s | The read has 30 more keys, which end 150 ms apart |
|---|---|---|---|
| None | 5 are split | 80 are split | 5 are split |
| 250 ms | none | 80 | none, but 75 time out |
| 1 s | none | 50 | none, but 76 time out |

So it hides a late prepare, but not an outage, and it makes a busy row unreadable. It was taken out again.

## No mechanism exists

Three promises are enough to force it.

1. A hold never ends early, whatever the system clocks do.
2. An ensemble that has had no fault ends its holds on time.
3. An ensemble with a working majority answers for its unmarked keys, whatever has become of the others.

Let a hold of a minute have seat *a* in ensemble A, and *b* in B. It has been answered and settled. B's machines then lose power, and come back cut off from all other nodes. In one run that takes a second, and their system clocks come up an hour ahead. In the other it takes an hour. B's nodes cannot tell these apart. In the first run they must say that *b* is held, by 1 and 3, so they do in the second too. But there *a* has long been free, by 2 and 3. A client that reads *a*, and then tells another to read *b*, has found the hold in parts.

A single `MGET` could notice, if each key named its hold, and could then end *b* or fail. But the two plain reads would still show a state that no `MGET` admits, so this only hides the split from one command. The last idea, that B should refuse *b* after an outage until it has asked A, gives up 3: one dead ensemble would freeze seats in sound ones. Neither was built.

The gap is narrower than it was, since [a restart of processes no longer stops a clock](l55-stalled-disk-and-restart.md). What remains is the time between the prepares, reboots, and a little at each change of leader.
