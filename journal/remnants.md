# Remnants: no verdict tears a basket

**Problem.** When a home's data is given up, [an operator decides](w30-lost-decisions.md) the baskets that are still marked. A marked part could not tell whether a missing sibling had been applied, or had never been prepared. So a wrong verdict applied a basket in part (W30). A fix was to cost the ordinary basket no further write.

| Option | Verdict |
|---|---|
| Prepare one part last, and apply it last, so that its mark proves the others' | No more writes, but one more commit in every caller's wait. It also fails if that part's slot is lost too. |
| Copy the commit to one part before the other applies | One more write, and the same failure. |
| Have only a release leave a trace | A part that was never prepared leaves none. |
| Remnants with a timer | A sibling's ensemble can be down for longer than any timer. |
| Remnants that go by a watermark from each home | With 4,096 ensembles, few pairs meet twice, so nearly every remnant would stay. |
| Remnants that the coordinator discharges | Chosen. |

An apply leaves the remnant in its own write. When all are applied, the coordinator tells each leader's memory, and the delete rides on that ensemble's next write. A remnant that is two seconds old asks the home, and is then deleted by a write of its own. So only an ensemble that is nearly idle pays a write. Every basket pays one read for each of its ensembles, unless it has just one. [The figures](tickets-and-positions.md#what-it-costs) include that.

A coordinator that had been frozen could still apply or release a part between the operator's listing and the verdict. So a part now ignores its coordinator if data has been given up since the ticket, and asks the home.

**What stays with the operator.** If every part in a sound slot is marked, both verdicts are whole, and only the shop's records say whether the caller was answered. Parts that an earlier release prepared list no slots, and what it applied has no remnant. Nothing can supply what those lack, since the words of a request are not stored. So `tutti resolve` says that it cannot check such a request, and the planned stop begins with the verdicts that are due.

**Tests.** `sim.TestNoVerdictTearsARequest` stops a coordinator after each step, and tries each verdict first. `sim.TestDisasters` used to look at the other seats before its verdict, and now guesses whenever the caller was told nothing.
