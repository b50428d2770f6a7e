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

**The last quarter of a lease.** After that fix, a follower that had missed a write still counted as caught up until it was asked again. One look cannot do better: under load some follower always lacks the very last write,
so a cluster would never be healthy. Now each leader reports *debts*: which followers lack committed writes, how far they have got, and how far the commit has. If all else is healthy, the node that answers `status` asks those leaders again,
up to four times in 0.8 s, until each follower has acknowledged what was committed at the first look. One that has not is behind. Leaders remember nothing for this (`admin/debts.go`).
The tests are `admin.TestHealthyWaitsForTheWritesThatWereCommittedAtTheFirstLook`, `sim.TestAFollowerOwesTheWritesThatWereCommittedAtTheFirstLook` and `sim.TestAFollowerThatLacksAWriteIsInDebtUntilItHasIt`,
with the planted bugs `debts-unseen` and `debts-never-paid`. The last of those tests replaces one that asked for the verdict after a single look.
On real processes, with one follower made to lose a write, `--healthy` passed in 3 trials of 3 before, and in none of 3 after. Under about 10,000 writes a second it passed 100 times of 100, in 30 ms instead of 20.

**Cost.** `init` and `status --wait` also wait until the leaders have the time, which is normally at once.
Under load, `status` on a healthy cluster asks the busy leaders at least twice, 10 ms apart. If a leader with debts changes between the looks, that answer is "not yet healthy".
The console and the metrics still take one look.
