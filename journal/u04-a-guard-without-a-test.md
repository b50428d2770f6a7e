# U4: a guard had no test, and a test had an exemption

**How it showed.** No test failed without the check that a decision of the root writes only in the epoch that made it. And `sim.TestAMajorityIsNeverSetAside` let a slight lag go unseen.

**Cause.** Nothing holds a decision back across an election any more, so no simulated run reaches the guard. The exemption had outlived its reason.

**Fix.** `core.TestADecisionWritesOnlyInTheEpochThatMadeIt` calls the guard directly, and fails without it. The exemption is gone.

**What failed.** Planting the bug together with a handover that waits for its heir was not enough for any script of the root's held-back decisions to catch it.

**Cost.** None.
