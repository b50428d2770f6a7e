# R27: a full cluster gave no key its first timer across slots

**Who found it.** An independent test of full clusters.

**How it showed.** `CAS.DO request PEXPIRE seat 100` got `OOM` if the request's key was in another slot.

**Cause.** A full cluster gives a timer without reserving room for a confirm. Across slots the change is a mark, and the timer is inside its intent, where that rule did not look.

**Fix.** `Entry.ForgoConfirmAllowance` acts on a mark's intent.

**Test.** `sim.TestAFullClusterGivesKeysTimersAcrossSlots`.

**Still open.** Such a key cannot grow when it is confirmed (S6). And a hold reserves no room for its confirm's saved reply, so a client that has used up its share of the reserve gets `OOM` (L20). Both need a hold to be refused, or charged, for what may follow it.
