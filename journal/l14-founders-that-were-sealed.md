# L14: a founder's early disk passed for one that had never had data

**Who found it.** [The root's page](root.md) admitted it, and a review listed it.

**How it showed.** In the simulator, a root of three is founded while one is away. That one arrives, and later misses a decision. The other two get their disks from just after `init`, and the root goes on without the decision. Any other ensemble would have stopped.

**Cause.** The view said that its founders might be unsealed for as long as they were members.

**Fix.** Once the root's leader sees every member sealed and proven, it decides a view with the same list and without that note. No format changes.

**Test.** `sim.TestFoundersWhoseDisksAreAsOldAsInitAreNotTakenForNew`, which catches `founders-stay-unsealed`.

**Cost.** One more decision.

**What remains.** The note stays while the absent founder is neither back nor replaced.
