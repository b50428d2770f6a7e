# F282: a backlog of marked claims took the square of its length to settle

**Who found it.** [A sale on 200 machines](where-the-time-goes-0.6.md), at 20,000 orders a second.

**How it showed.** The hottest pool's leaders stopped for seconds with one core busy, and were set aside in turn. Two sales had 340 and 449 elections. Their seats were still marked more than 6 s after the last request, so their audits could not read them.

**Cause.** The fix of F87 works out afresh when a pool's marked claims end, by going through all undecided parts. It did that at each settlement for as long as any of those claims was due. In an overload, thousands of payments are marked until their holds have run out. That search was 23% of the profile of one such leader.

**Fix.** Each key that is settled in the ensemble pays for eight parts of a search, and there is no new search until the last has been paid for. With few parts nothing changes. With many, a loser may be told a few settlements later.

**Test.** `marks.TestABacklogOfOverdueClaimsIsSettledInLinearTime`. Settling 500 parts went through 125,249 before. On the same machines, five sales afterwards had two elections in all, and passed their audits.

**What the first fix broke (F290).** At first only settlements at a pool with a claim that was due paid. An independent test had a quiet, sold-out pool share its slot with a busy one, between distant zones. The quiet pool then searched only once in 2 s, and 25 to 31 losers of 100 got `NOTAPPLIED` or `TIMEOUT`. `marks.TestAQuietPoolDoesNotPayAloneForSearchingOtherKeysParts` shows it.
