# S17: after a freeze, an ensemble's writing scripts stalled for as long again

**How it showed.** A leader was frozen for 8 s. Once it led again, plain writes went through, but for another 8 s no script that writes did (earlier measurements).

**The cause.** A script whose write keeps being spoiled closes its ensemble's gate. For the sake of other writes, the gate then stays open for as long as it was closed.
A freeze with the gate closed counted in full, and the next script slept that off while it held the ensemble's turn.

**The fix.** The gate stays open for at most 100 ms, which is ample for the writes that waited (`resp/turns.go`). `resp.TestScriptsDoNotMakeUpForAPauseOfTheNode` fails without it. We tried nothing else.

**What it cost.** If a machine is so busy that one run keeps a gate closed for over 100 ms, plain writes get less than half of that ensemble's time.
