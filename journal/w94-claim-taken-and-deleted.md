# W94: a basket that took a claim and deleted it guarded nothing

An independent test of pools found it, also in 0.3.0. `TAKE pool probe 1 DEL probe` should mean "only while the pool has room". Across slots, such a request took effect after another client had taken the last unit.

A mark has only a key's first and last state. Both were absent, so the pool set nothing aside, and its version did not change.

| Option | Verdict |
|---|---|
| Guard the pool. | It stops all other takes, and still changes no version. |
| List in the mark what its key has taken on the way. | That is a new stored form, which a leader of 0.3.0 would settle wrongly. It would not protect a cluster during its upgrade. |
| **Refuse the request** | Chosen. It never did what it said, and a claim with a short `PX` does the same job. |

The leader refuses it, so that older gateways are covered too. Within one slot it is one write, and works as before. `sim.TestNoRequestTakesFromAPoolThatHasSoldOutSinceItsVote` shows it.

The same mistake had a second form. `DEL claim TAKE pool claim n`, with the amount that the claim had, looked like a change of timer, and so left the pool's version alone. That is the documented way to change a claim, so it is not refused. From cluster version 2 on, the mark says that it is a take. [At first a longer form of a varint did](marks-that-did-not-wait.md). Other takes that need its amount now wait for the decision, as they did if the amount changed, and one older test was corrected for that. `sim.TestAClaimThatIsDeletedAndTakenAgainChangesItsPoolsVersion` shows it.
