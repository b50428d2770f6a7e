# L14: a founder's early disk passed for one that had never had data

**Who found it.** [The root's page](root.md) admitted it, and a review listed it.

**How it showed.** In the simulator, a root of three is founded while one is away. That one arrives, and later misses a decision. The other two get their disks from just after `init`, and the root goes on without the decision. Any other ensemble would have stopped.

**Cause.** The view said that its founders might be unsealed for as long as they were members.

**Fix.** Once the root's leader sees every member sealed and proven, it decides a view with the same list and without that note. No format changes.

**Test.** `sim.TestFoundersWhoseDisksAreAsOldAsInitAreNotTakenForNew`, which catches `founders-stay-unsealed`.

**Cost.** One more decision.

## While a founder is away

The note at first stayed on every founder until the absent one was back or replaced. So three early disks of five, the absent founder and one peer that had missed a decision still went on without it.

The leader now takes the note off each founder as soon as it sees that one in step. That costs at most one more decision for each. `sim.TestAFounderThatIsAwayLetsNoOtherPassForNew` shows it, and catches `one-absent-founder-keeps-all-unsealed`.

## What no design can close

`TestKnownL14` puts every disk that ever took part back to its first commit, and then starts the absent founder. The nodes then hold what they would if all had crashed during `init`, before any decision, and they exchange the same messages. Such a founding must go on, so this one does. In general, a disk is known to have gone back only while some node still knows that it had got further.
