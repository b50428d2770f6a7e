# F87 to F89: Losers beside busy holders

**Found by** an independent test.

**How it showed.** At a sold-out pool, most losers waited for over a second and got `NOTAPPLIED` in place of "too few". That happened while holders paid (F87) or extended (F88) without a gap, once one of them had done so just before her hold would have ended. It also happened while partial refunds overlapped (F89).

**Cause.** A loser is told only when no undecided request may give enough back, and the leader overrated what those may give.

- A pool keeps the earliest end of its marked claims. It forgot that time only when no claim at all was marked. Once the time had passed, every marked claim counted as about to end.
- The leader lets releases through in bursts while takers wait, but it knew a release by its delete. A `RESIZE` that shrinks was never put off.

**Fix.** When a claim is settled and that time has passed, the leader works it out afresh from its undecided parts. It keeps the old time unless the claims that it finds add up to the pool's own sum, so a new leader that has yet to find all its parts errs on the safe side. Any change that lowers a claim's amount now counts as a release.

| Option | Why not |
|---|---|
| A ledger of the marked claims' ends, in the pool | It is a new format, and more bytes in each write of the busiest key, for a time that matters only in a claim's last moments. |
| A taker that meets a stale time holds new marks back | Every last-second payment would stall all payments for two commits. |
| Count only the difference of a marked resize | The sums are stored, and a leader of 0.5.0 would take off other amounts than were added. Between bursts nothing is marked, so it would gain little. |

**Test.** `sim.TestLosersAreToldWhileHoldersKeepChangingTheirClaims`, and the planted bugs `pool-keeps-a-settled-claims-time` and `queue-lets-shrinks-trickle`. In the three reproducers, none of 131, 142 and 9,508 losers went untold.

**Cost.** At a sold-out pool, a partial refund may wait for a few commits, as a release does. While a claim whose time is up stays marked, each settling at its pool reads the ensemble's undecided parts.
