# R3: `status` passed while every hold was refused

**How it showed.** Six of eleven nodes were drained and switched off. After a restart every hold was refused as "electing a leader", for ever, while `status` exited 0.
Once, `status --healthy` also passed while a follower lacked seven writes (earlier measurements).

**Cause.** Drained nodes count in the census of clocks, so the five could not find the time. `status` looked only at leases. And a leader took a follower to be caught up for as
long as it was sending it writes and heard its heartbeats, whether or not it answered.

**Fix.** An ensemble whose leader does not know the time is unavailable. `status` names the nodes that are missing, and says to start or remove them, which brings the holds back.
The client's error names this cause too, and `drain` says to keep the node running. A follower that lacks a committed write, and has had to be asked again, is behind.

**Tests.** `operate.TestStatusFailsWhileHoldsAreRefusedForWantOfTheTime` and `sim.TestAFollowerThatLeavesAWriteUnansweredIsBehind`. The follower that was seen was not
captured, so it is not certain that this was its cause.

**Rejected on paper.** Leaving silent drained nodes out of the census, as [W5](w05-lost-nodes-clocks.md) does for lost ones. They may be running beyond a cut, and a minority of wrong
clocks could then end holds early. A refusal is better than that.

**What remains.** A follower may still be up to a quarter of a lease behind when `--healthy` passes. Under load, one nearly always lacks the very last write.
`sim.TestKnownR3AFollowerCountsAsCaughtUpUntilItIsAskedAgain` shows it.

Two ways to close that were thought through, and not built. If every follower that lacks a committed write were behind, a cluster under load would never be healthy. Having `--healthy` look twice, half a lease
apart, catches a follower that has gone deaf, but not one that answers late, and the writes between the two looks are as unseen as before. An exact answer needs each leader to remember what it had committed when it
was first asked, which is a new exchange between the command and every ensemble. Nothing is lost meanwhile, since each of those writes is on a majority.

**Cost.** `init` and `status --wait` also wait until the leaders have the time, which is normally at once.
