# A hold across slots ends in parts

A review found it. One request held 12 seats with one `PX` while a node paused for 1.5 s. Later an atomic `MGET` showed 9 free and 3 held. It is still open, and `TestKnownL4AHoldAcrossSlotsEndsInParts` shows it. No seat ends early, and a confirm of such a hold fails as a whole.

Each slot starts the timer at its own prepare, on its own ensemble's clock. These fixes were weighed, and none was built.

| Option | Verdict |
|---|---|
| Start all timers from one instant, such as the decide. | It narrows the gap and cannot close it. Ensembles compare clocks only to within a message's delay, and each clock falls behind by an unknown time at an election or a power cut. |
| Let each key wait through a window around its end. | The same: no window is known to cover the other slots' ends. |
| End the hold by a request across slots, and let its keys wait for that. | This is right, but only if no slot ends its part alone. So a sound ensemble could not free a seat while any other slot of the hold was out of reach. That breaks the promise of how late a hold can end, which is 0.15 ms and 0.04% without faults: less than one commit. Each key would also have to store where the others are. |

So holds across slots can end at one instant, or each on time, but not both.
