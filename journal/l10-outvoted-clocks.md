# Outvoted clocks prevailed after a loss

A review found that 0.3.0 had dropped the guards of 0.2. Two clocks of seven were an hour ahead. Four right ones were declared lost, the two were then a majority, and a hold with a date ended 50 minutes early. `TestOutvotedClocksGetNoSayFromALossUntilTheyAreRight` shows it in the simulator.

## The designs

The first, in "wallclock: have a wrong clock abstain once the fleet has shrunk", had a node give no sample if its clock was wrong at the loss. Ten of 947 seeds then failed. In those the fleet's time was itself wrong at the loss, so clocks that were later put right stayed silent.

Now each node keeps what it knew when the fleet shrank, as a precedent (`wallclock/precedent.go`). It takes no news that contradicts it, from a census or from another node. The precedent ends once a census of the new fleet agrees with it, or every single clock is seen to disagree. A first version also let a census end it that was too wide to tell any time. No message changes.

The cost is that a correction of the clocks which comes together with a loss is followed only when every node is up and corrected, or after restarts. Until then the old time is carried, and then unknown.

## What is left

A node that starts after the loss has no precedent, and follows the wrong majority (`TestKnownL10OutvotedClocksPrevailAfterALossAndARestart`). It cannot tell how long it was off. It sees two clocks that agree and one that is an hour behind, which is just what it would see if it had been off for an hour, the two had been put right, and the third had gone wrong. In that case the guarantees have it find the time. Release 0.2 stored lists of suspects, which refused the time in both cases. Such lists would narrow this gap at that price, and have not been rebuilt.

No rule helps if all the remaining clocks are wrong alike, or most go wrong after the new fleet's first census. That is the same as a correction, which must be followed.

So both cases are proved, given [the promise](../docs/guarantees.md) that a connected fleet finds the time when most of its clocks are right. Each has a twin history, with the same disks, readings and messages, in which that promise applies.
