# A request's order rested on the time of day not jumping

A review of the journal found it. A request across slots must take effect before its keys are due, and its home measures that as a duration. If the time of day jumped past a marked key's date, the other keys with that date ended at once, and the request committed afterwards, having found the hold alive. `TestAJumpOfTheClocksEndsNoHalfOfAHoldThatARequestHasFoundHeld` shows it in the simulator.

The first idea was to take 500 ms off the vote, which is twice the error of a node's time. That would refuse every confirm in a hold's last half second, and not cover a correction of the fleet's clocks.

Instead the horizon stays before the date of every marked key (`Table.EndsUpTo`). A command that meets a later date which is due waits for the settling, and so does the sweep. So the key's ensemble has not reached that date when the request takes effect, whatever any clock does. Other ensembles may have, as they may without any request.

It costs nothing until a marked key's date is due. If that mark is stuck, the ensemble's later dates wait with it.
