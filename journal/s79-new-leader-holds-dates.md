# S79: a new leader held dates back for a stuck mark

An independent test found it. A confirm of a dated hold was stuck, and its date had passed. After a change of leader, other keys of that ensemble whose dates were due got `NOTAPPLIED` for 11 s. That is how long a new leader held every marked date, since it does not know the votes.

It now gives up a date if the horizon has ended all the marked keys that have it. It learns that in its search for inherited marks. Comparing the date with the horizon's time would be shorter, but wrong after a clock has stepped back, since a horizon ends only older keys.

`sim.TestANewLeaderHoldsNoDateBackForAMarkThatTheHorizonHasPassed` shows it.

**Still open.** A stuck mark whose date the horizon had not reached still holds later dates back, until 11 s after the change. A fix must store the vote's limit in the part, which changes a format. `sim.TestKnownS79ANewLeaderHoldsDatesBackForAStuckMarkAheadOfTheHorizon` shows that.
