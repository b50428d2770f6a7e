# Three failures that were the simulator's own

Fresh seeds found the first two. The third showed when other changes shifted a script's random numbers. Tutti itself has not changed for any of them.

**An operator who never declared a loss** (seed 300010152, "ensemble -1 is not served"). A machine was gone after a power cut. The simulator's operator repeats `recover --lost` until every node that is awake knows of it.
Both survivors were still paused when it first looked, so that held of nobody, and it stopped. It now also needs one node that knows. The seed passes with that alone.

**Copies that outlasted the patience** (seed 300041640, "ensemble 0 has a view pending"). All three peers of an ensemble with 717 keys had to move. The seed's steps held about one key and took 55 ms, so each copy took 40 s, and a recovery may take 70.
Time in which a learner comes to hold more keys than ever is now given back, if nothing is wrong at the deadline but the pending views of such ensembles. A copy that stands still or goes round in circles fails as before, but one that is merely slow does not. The seed passes with that.

**A clock that nobody asked** (`TestWrongClocksCutOffTogether`). Five of eleven clocks were wrong, so the time could be found only with all six others. The script cut the fleet two seconds after a reboot.
One right node held no peers, and nobody had yet drawn it as a contact: it got no question, where each of the others got over 150. No promise says how soon the time is found, so the script now waits for that before the cut, and checks all the rest as before.
Making each node's first contact its successor in the roster would close that gap by construction. We have not tried it.

**A fourth is open** (seed 281206468). A peer won an election under a learning view, whose quorum was itself, and adopted the joint view later in that step. The check runs after the step, and judges by the joint view. Accepting either view would loosen it, so it needs the view at the win.
