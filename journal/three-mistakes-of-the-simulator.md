# Three failures that were the simulator's own

Fresh seeds found the first two. The third showed when other changes shifted a script's random numbers. Tutti itself has not changed for any of them.

**An operator who never declared a loss** (seed 300010152, "ensemble -1 is not served"). A machine was gone after a power cut. The simulator's operator repeats `recover --lost` until every node that is awake knows of it.
Both survivors were still paused when it first looked, so that held of nobody, and it stopped. It now also needs one node that knows. The seed passes with that alone.

**Copies that outlasted the patience** (seed 300041640, "ensemble 0 has a view pending"). All three peers of an ensemble with 717 keys had to move. The seed's steps held about one key and took 55 ms, so each copy took 40 s, and a recovery may take 70.
Time in which a learner comes to hold more keys than ever is now given back, if nothing is wrong at the deadline but the pending views of such ensembles. A copy that stands still or goes round in circles fails as before, but one that is merely slow does not. The seed passes with that.

**A clock that nobody asked** (`TestWrongClocksCutOffTogether`). Five of eleven clocks were wrong, so the time could be found only with all six others. The script cut the fleet two seconds after a reboot.
One right node held no peers, and nobody had yet drawn it as a contact: it got no question, where each of the others got over 150. No promise says how soon the time is found, so the script now waits for that before the cut, and checks all the rest as before.
Making each node's first contact its successor in the roster would close that gap by construction. We have not tried it.

## Two more, from 100,000 fresh seeds

**An election judged by a later view** (seed 281206468). A peer won under a learning view, whose quorum was itself, and adopted the joint view later in that step. A stack trace at the win confirmed the order: a step first handles what the node has sent to itself, and only then the message that began it.
The protocol is right. The joint view needs a majority of the old list too, so the two quorums meet, and the winner commits nothing more without both lists. Accepting either view would have loosened the check. It now also runs at each adoption, with the view before, and so sees the view at the win.
`TestAPeerThatWinsAndThenAdoptsAJointViewNeedsTheNewList` fails with the old check.

**A coordinator that woke in time** (seed 281261653, "keys are not freed"). The lease was 1 s, and so was the leader's patience with marks. A coordinator froze for 0.94 s, woke, had a prepare answered and renewed its marks once. Its last prepare was still held up, so the marks were due to go a second later.
The promise is for a coordinator that fails, and the check counted from the first mark. It now counts from the end of the last freeze or delay, if a renewal has followed that. For a coordinator that is dead or frozen by then, it counts from that failure.
Starting the time at every renewal would have hidden [a real bug](one-order-of-waiting.md), in which a request that got nowhere went on renewing. `TestACoordinatorThatWakesInTimeKeepsItsMarksUntilItStopsAgain` fails with the old check.
