# A request's order rested on the time of day not jumping

A review of the journal found it. A request across slots must take effect before its keys are due, and its home measures that as a duration. If the time of day jumped past a marked key's date, the other keys with that date ended at once, and the request committed afterwards, having found the hold alive. `TestAJumpOfTheClocksEndsNoHalfOfAHoldThatARequestHasFoundHeld` shows it in the simulator.

The first idea was to take 500 ms off the vote, which is twice the error of a node's time. That would refuse every confirm in a hold's last half second, and not cover a correction of the fleet's clocks.

Instead the horizon stays before the date of every marked key (`Basis.EndsUpTo`). A command that meets a later date which is due waits for the settling, and so does the sweep. So the key's ensemble has not reached that date when the request takes effect, whatever any clock does. Other ensembles may have, as they may without any request.

## Two faults of that fix

A review suspected both, and the simulator showed them.

**A stuck mark kept every later date of its ensemble from ending,** so reads of those keys failed for as long as the outage elsewhere lasted. But a request can take effect only within the duration of its vote, and within its ticket. The mark now [stores that time](s79-new-leader-holds-dates.md), and the horizon passes afterwards (`kv/dates.go`). `TestAStuckMarkWithADateKeepsNoOtherDateFromEnding` shows it.

**A script's draft did not notice that a key was held back.** One that is applied reads its keys again, and so waited. But a run on a frozen copy is not checked, and showed the key after its date. The draft is now blocked too. The first test above tries both.
