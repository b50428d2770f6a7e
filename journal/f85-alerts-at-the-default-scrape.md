# F85: a paging rule was blind at Prometheus's default scrape interval

**Who found it.** An independent test.

**How it showed.** With 193 failed requests a second and a scrape each minute, `TuttiRequestsFailing` was not even pending.

**Cause.** A rate needs two samples, and a range of a minute had one. `TuttiSlowWrites` had the same range, and two rules with a range of two minutes started again at each missed scrape. No other rule has a range.

**Fix.** Where a range has too few samples, each of the four takes `irate` over the last two. A wider range would be simpler, but one failover's errors would then stay in it long enough to page.

**Test.** `clients.TestAlertsFireWhenTheyShould` has a case with a scrape each minute, of which some are missed.

**Cost.** None.
