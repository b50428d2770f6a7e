# F121: `status` called a third of a selling cluster unavailable

**Who found it.** An independent test.

**How it showed.** The link between two zones of three was broken. Every ensemble sold, but `tutti status` showed 22 of 32 serving, and failed. Asked at a node of the third zone, it showed all.

**Cause.** The command took the sides of a cut to have no node in common. It asked only nodes that no earlier answer had seen, and so never one of the zone that both sides reach.

**Fix.** If no side shows every ensemble serving, it also asks a node that more than one side has seen.

**Test.** `admin.TestStatusAsksANodeThatBothSidesReach`.

**Cost.** One more survey, only while sides overlap and something seems unavailable.
